package state

import (
	"encoding/binary"
	"math"

	"tagalong/internal/function"
	"tagalong/internal/node/wire"
)

// Values shows a function its own keys.
type Values struct{ Keys Keys }

// A stored value is its expiry, as a varint, and then its bytes.
func splitValue(stored []byte) (expires int64, value []byte) {
	expires, n := binary.Varint(stored)
	return expires, stored[n:]
}

// Get implements function.State.
func (v Values) Get(key string) ([]byte, bool) {
	stored, ok := v.Keys.Get(valueKeys + key)
	if !ok {
		return nil, false
	}
	_, value := splitValue(stored)
	return value, true
}

// Scan implements function.State.
func (v Values) Scan(prefix, from string, visit func(key, value []byte) bool) {
	v.Keys.Scan(valueKeys+max(prefix, from), after(valueKeys+prefix), func(key, stored []byte) bool {
		_, value := splitValue(stored)
		return visit(key[len(valueKeys):], value)
	})
}

// Apply adds a call's effects to the draft. It never fails, since a causal group's merge may not: callers check the size afterwards.
func (d *Draft) Apply(effects []function.Effect, now int64) {
	for i := range effects {
		switch e := &effects[i]; e.Op {
		case function.Put:
			d.put(valueKeys+e.Key, e.Value, e.At)
		case function.Delete:
			d.remove(valueKeys + e.Key)
		case function.Add:
			d.add(valueKeys+e.Key, e.N)
		case function.Send:
			d.send(GroupOf(e.To), e.Method, e.Value, now)
		case function.SetTimer:
			d.setTimer(Timer{e.Key, e.Method, e.Value, e.At, e.N})
		case function.CancelTimer:
			d.remove(timerKeys + e.Key)
		}
	}
}

func (d *Draft) put(key string, value []byte, expires int64) {
	old, existed := d.Get(key)
	// An earlier entry in the index will do: it is put back when it comes due. That spares presence two changes a write.
	indexed := false
	if existed {
		earlier, _ := splitValue(old)
		indexed = earlier != 0 && earlier <= expires
	}
	d.replace(key, old, existed, append(binary.AppendVarint(make([]byte, 0, 8+len(value)), expires), value...))
	if expires != 0 && !indexed {
		d.schedule(expires, key)
	}
}

func (d *Draft) add(key string, n int64) {
	var expires, count int64
	old, existed := d.Get(key)
	if existed {
		var value []byte
		expires, value = splitValue(old)
		count = function.Counter(value)
	}
	sum := count + n
	if n > 0 && sum < count {
		sum = math.MaxInt64
	} else if n < 0 && sum > count {
		sum = math.MinInt64
	}
	d.replace(key, old, existed, binary.LittleEndian.AppendUint64(binary.AppendVarint(make([]byte, 0, 16), expires), uint64(sum)))
}

// replace, store and remove keep count of the group's size.
func (d *Draft) replace(key string, old []byte, existed bool, value []byte) {
	if existed {
		d.Header.Bytes -= int64(len(key) + len(old))
	}
	d.Header.Bytes += int64(len(key) + len(value))
	d.set(key, value)
}

func (d *Draft) store(key string, value []byte) {
	old, existed := d.Get(key)
	d.replace(key, old, existed, value)
}

func (d *Draft) remove(key string) {
	if old, ok := d.Get(key); ok {
		d.Header.Bytes -= int64(len(key) + len(old))
		d.delete(key)
	}
}

// CodeEffect encodes an effect for a causal stream.
func CodeEffect(c *wire.Coder, e *function.Effect) {
	wire.Uint(c, &e.Op)
	wire.String(c, &e.Key)
	wire.Bytes(c, &e.Value)
	wire.Int(c, &e.N)
	wire.Int(c, &e.At)
	wire.String(c, &e.To.Function)
	wire.String(c, &e.To.Name)
	wire.String(c, &e.Method)
}
