package sandbox

import (
	"encoding/binary"
	"math"

	"tagalong/guest/entry"
	"tagalong/internal/call"
	"tagalong/internal/function"
)

// scanPageBytes ends a page of a scan, whatever its limit.
const scanPageBytes = 32 << 10

// form appends an entry as one of the ABI's imports shows it.
type form func(to []byte, e entry.Entry) ([]byte, error)

// asBytes refuses a count that has passed 64 bits, which a module of the first release would take for zero.
func asBytes(to []byte, e entry.Entry) ([]byte, error) {
	if e.Kind == entry.Value && len(e.Bytes) > 8 {
		return to, entry.ErrOverflow
	}
	return append(to, e.Bytes...), nil
}

func asValue(to []byte, e entry.Entry) ([]byte, error) { return e.AppendValue(to), nil }

func asCount(to []byte, e entry.Entry) ([]byte, error) {
	n, err := e.Count()
	return entry.AppendBinary(to, n), err
}

func (show form) get(in *instance, a []uint64) {
	in.charge(stateFuel)
	key := in.key(a[0], a[1])
	e, ok := in.state.get(key)
	var err error
	if in.pending, err = show(in.pending[:0], e); err != nil {
		in.fail("can't count %.100q: %v", key, err)
	}
	if in.offer(a); !ok {
		a[0] = math.MaxUint32
	}
}

// scan charges and fails only once the State has returned, since either unwinds the stack.
func (show form) scan(in *instance, a []uint64) {
	prefix, limit := in.key(a[0], a[1]), max(1, uint32(a[4]))
	from := string(in.bounded(a[2], a[3], maxKeyBytes+1, "a scan's start")) // a page goes on from the last key and a zero
	in.charge(stateFuel + entryFuel*len(in.state.written))
	var err error
	page, count, last := append(in.pending[:0], 0), uint32(0), 0
	in.state.scan(prefix, from, func(key []byte, e entry.Entry) bool {
		last, page = len(page), appendPair(page, key, nil)
		value := len(page)
		if page, err = show(page, e); err != nil {
			page = page[:value]
			return false
		}
		binary.LittleEndian.PutUint32(page[last+4:], uint32(len(page)-value))
		if count++; count == limit || len(page) >= scanPageBytes {
			page[0] = 1 // there may be more
		}
		return page[0] == 0
	})
	if err != nil {
		in.fail("can't count %.100q: %v", page[last+8:], err)
	}
	in.pending, in.scanned, in.scannedAll = page, in.scanned+count, in.scannedAll || page[0] == 0
	in.charge(entryFuel * int(count))
	in.offer(a)
}

func (in *instance) count(a []uint64) {
	in.charge(stateFuel)
	key := in.key(a[0], a[1])
	e, _ := in.state.get(key)
	n, err := e.Count()
	if err != nil {
		in.fail("can't count %.100q: %v", key, err)
	}
	a[0] = uint64(n)
}

func (in *instance) putBytes(a []uint64) {
	in.put(in.key(a[0], a[1]), entry.Entry{Bytes: in.value(a[2], a[3]), Expires: int64(a[4])})
}

func (in *instance) putValue(a []uint64) {
	in.put(in.key(a[0], a[1]), entry.OfValue(in.value(a[2], a[3]), int64(a[4])))
}

// putFor keeps the time from the guest, so that its run may be blind.
func (in *instance) putFor(a []uint64) {
	in.observed = in.inv.Now.UnixMilli()
	lifetime := min(int64(a[4]), math.MaxInt64-in.observed)
	in.put(in.key(a[0], a[1]), entry.OfValue(in.value(a[2], a[3]), max(1, in.observed+lifetime)))
	in.effects[len(in.effects)-1].N = lifetime
}

func (in *instance) value(address, length uint64) []byte {
	return in.copyOf(address, length, call.MaxGroupBytes, "a value")
}

func (in *instance) put(key string, e entry.Entry) {
	if e.Ended(in.inv.Now.UnixMilli()) {
		in.delete(key)
		return
	}
	in.record(function.Effect{Op: function.Put, Key: key, Kind: e.Kind, Value: e.Bytes, At: e.Expires})
	in.state.written[key] = e
}

func (in *instance) delete(key string) {
	in.record(function.Effect{Op: function.Delete, Key: key})
	in.state.written[key] = entry.Entry{}
}

func (in *instance) add(a []uint64, expires int64) {
	key, n := in.key(a[0], a[1]), int64(a[2])
	in.record(function.Effect{Op: function.Add, Key: key, N: n})
	old, _ := in.state.get(key)
	counter, err := old.Add(n, expires)
	if err != nil {
		in.fail("can't add %d to %.100q: %v", n, key, err)
	}
	if a[0] = uint64(entry.Binary(counter.Bytes)); counter.Ended(in.inv.Now.UnixMilli()) {
		in.delete(key)
		return
	}
	effect := &in.effects[len(in.effects)-1]
	if effect.At = counter.Expires; expires != 0 {
		effect.Op = function.AddFor
	}
	in.state.written[key] = counter
}
