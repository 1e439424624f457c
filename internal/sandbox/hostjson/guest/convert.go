//go:build ignore

package json

import (
	"internal/bytealg"
	"reflect"
	"runtime"
	"unsafe"
)

//go:wasmimport tagalong_v1 json_decode
func hostDecode(text address, textBytes uint32, textShape, shape, at address) int32

//go:wasmimport tagalong_v1 json_encode
func hostEncode(shape, at address, flags valueFlags) int32

//go:wasmimport tagalong_v1 take
//go:noescape
func hostTake(to address)

// The host holds one conversion's answer. Allocating room for it could start the collector, and so let another goroutine replace it.
// So the goroutine is pinned from its question until it has taken the answer.
//
//go:linkname pin runtime.procPin
func pin() int

//go:linkname unpin runtime.unpin
func unpin()

//go:linkname newArray reflect.unsafe_NewArray
func newArray(typ address, count int) address

//go:linkname makeMap reflect.makemap
func makeMap(typ address, capacity int) address

//go:linkname assignInMap reflect.mapassign
func assignInMap(typ, target, key, value address)

//go:linkname writeBarrier runtime.writeBarrier
var writeBarrier struct {
	enabled bool
	_       [15]byte
}

type outcome int

const (
	done     outcome = iota
	declined         // by the host, before any method had run
	failed           // in a part that the host left to the guest
)

// retrying counts the failed conversions that the library is repeating, to give their exact errors and partial results.
// The conversions within those don't try the host again, or the work would double at each level.
var retrying int

func retry() func() {
	retrying++
	return func() { retrying-- }
}

// Unmarshal is the library's, with the host in front.
func Unmarshal(data []byte, v any) error {
	switch decodeInHost(data, v) {
	case done:
		return nil
	case failed:
		defer retry()()
	}
	return unmarshalInGuest(data, v)
}

// Marshal is the library's, with the host in front.
func Marshal(v any) ([]byte, error) {
	if retrying == 0 {
		switch text, how := appendAny(nil, v, 0); how {
		case done:
			return text, nil
		case failed:
			defer retry()()
		}
	}
	return marshalInGuest(v)
}

// unmarshalNext serves a Decoder.
func (d *decodeState) unmarshalNext(v any) error {
	if !d.useNumber && !d.disallowUnknownFields {
		switch decodeInHost(d.data, v) {
		case done:
			return nil
		case failed:
			defer retry()()
		}
	}
	return d.unmarshal(v)
}

// marshalNext serves an Encoder.
func (e *encodeState) marshalNext(v any, opts encOpts) error {
	if !opts.escapeHTML {
		return e.marshal(v, opts)
	}
	text, err := Marshal(v)
	e.Write(text)
	return err
}

// appendCompact checks what a MarshalJSON has given.
func appendCompact(to, text []byte, escapeHTML bool) ([]byte, error) {
	if escapeHTML && len(text) > 0 {
		if longer, how := appendValue(to, rawShape, address(&text), 0, 0); how == done {
			return longer, nil
		}
	}
	return compactInGuest(to, text, escapeHTML)
}

// decodeInHost leaves v as it was unless it is done.
func decodeInHost(data []byte, v any) outcome {
	at := (*interfaceValue)(address(&v)).data
	if at == nil || retrying > 0 || describing > 0 {
		return declined
	}
	pointer := descriptionOf(v)
	if pointer.kind != pointerKind || pointer.foreign&inDecoding != 0 {
		return declined
	}
	root := (*description)(pointer.element)
	var few [6]hole // spare most conversions an allocation
	var wanted, lots []hole
	for room := few[:]; ; room = nil {
		// The host's writes pass no barrier. The collector will find the spares anyway, but it would miss a pointer that is overwritten.
		if writeBarrier.enabled && !root.valueAt(at).IsZero() {
			return declined
		}
		holes, ok := askToDecode(data, root, at, lots, room)
		if !ok {
			return declined
		}
		if len(holes) > 0 && holes[0].at == nil {
			wanted, lots = supply(holes)
			continue
		}
		for i := range wanted {
			d := (*description)(wanted[i].shape)
			d.spares = d.next // nil if they are used up
		}
		for i := range holes {
			if !holes[i].decode(data) {
				root.valueAt(at).SetZero() // as it was, or the host would have left no such hole
				return failed
			}
		}
		return done
	}
}

func askToDecode(data []byte, root *description, at address, lots, room []hole) (holes []hole, ok bool) {
	textShape.members, textShape.count = address(unsafe.SliceData(lots)), uint32(len(lots))
	length := hostDecode(address(unsafe.SliceData(data)), uint32(len(data)), address(textShape), address(root), at)
	if textShape.members, textShape.count = nil, 0; length <= 0 { // that write shows the lots to a collector at work
		return nil, length == 0
	}
	count := int(uintptr(length) / unsafe.Sizeof(hole{}))
	if count > len(room) {
		pin()
		defer unpin()
		room = make([]hole, count)
	}
	hostTake(address(&room[0]))
	runtime.KeepAlive(lots) // only the holes point at a map's entries
	return room[:count], true
}

// supply allocates what the host has asked for, and gives the requests for spares and the answers to lots.
func supply(requests []hole) (wanted, lots []hole) {
	n := 0
	for n < len(requests) && requests[n].entries.count == 0 {
		n++
	}
	lots = append(lots, requests[n:]...)
	for i := range lots {
		typ, arrays := typeWord((*description)(lots[i].shape).typ), make([]address, lots[i].entries.count)
		for j := range arrays {
			arrays[j] = newArray(typ, int(lots[i].count))
		}
		lots[i].entries.values = address(&arrays[0])
	}
	for i := range n { // last, since another goroutine may run at any allocation, and take the spares
		(*description)(requests[i].shape).replenish(int(requests[i].count))
	}
	return requests[:n], lots
}

// sharedBytes is how much more of a call's strings and numbers may share arrays. So it bounds what the live ones keep of the dead.
var sharedBytes = 4 << 20

// replenish allocates spares: more each time if they may be shared, so that a long scan rarely decodes a value twice.
func (d *description) replenish(count int) {
	const leastBytes, mostBytes = 256, 32 << 10
	if size := max(1, int(d.size)); !d.apart {
		count = max(count, min(max(4*d.allocated, leastBytes/size), mostBytes/size))
		if d.apart = count*size > sharedBytes; d.apart {
			return // the host will ask again, for each apart
		}
		sharedBytes -= count * size
	}
	d.spares = newArray(typeWord(d.typ), count)
	d.next, d.spare, d.allocated = d.spares, uint32(count), count
}

func (h *hole) decode(data []byte) bool {
	d := (*description)(h.shape)
	if h.to != 0 {
		return d.decodeForeign(data[h.from:h.to], h.at)
	}
	target, typ := (*address)(h.at), typeWord(d.typ)
	if *target == nil {
		*target = makeMap(typ, int(h.entries.count))
	}
	for i := range int(h.entries.count) {
		key, value := d.entry(&h.entries, i)
		assignInMap(typ, *target, key, value)
	}
	return true
}

// entry gives the addresses of a map's nth key and value.
func (d *description) entry(all *mapEntries, n int) (key, value address) {
	return unsafe.Add(all.keys, n*int((*description)(d.key).size)), unsafe.Add(all.values, n*int((*description)(d.element).size))
}

func appendAny(to []byte, v any, depth int) ([]byte, outcome) {
	if v == nil {
		return append(to, "null"...), done
	} else if describing > 0 {
		return nil, declined
	}
	d, at := descriptionOf(v), (*interfaceValue)(address(&v)).data
	switch {
	case d.kind == pointerKind && d.foreign&inEncoding == 0 && at != nil:
		return appendValue(to, (*description)(d.element), at, isAddressable, depth)
	case d.direct:
		word := at
		return appendValue(to, d, address(&word), 0, depth)
	}
	return appendValue(to, d, at, 0, depth)
}

// appendValue also declines what may be a cycle.
func appendValue(to []byte, d *description, at address, flags valueFlags, depth int) ([]byte, outcome) {
	const maxDepth = 100
	if depth > maxDepth {
		return nil, declined
	}
	length, start := int(hostEncode(address(d), at, flags)), len(to)
	if length < 0 {
		return nil, declined
	}
	pin()
	if cap(to) < start+length {
		to = append(bytealg.MakeNoZero(2*start + length)[:0], to...)
	}
	answer := to[start : start+length]
	hostTake(address(&answer[0]))
	unpin()
	count := int(*(*uint32)(address(&answer[length-4])))
	textBytes := length - 4 - count*int(unsafe.Sizeof(hole{}))
	if count == 0 {
		return to[:start+textBytes], done
	}
	answer = append([]byte(nil), answer...)
	from, ok := uint32(0), true
	for _, h := range unsafe.Slice((*hole)(address(&answer[textBytes])), count) {
		if to, ok = h.encode(append(to, answer[from:h.from]...), depth+1); !ok {
			return nil, failed
		}
		from = h.from
	}
	runtime.KeepAlive(at) // and all that the holes point into
	return append(to, answer[from:textBytes]...), done
}

// encode gives the library only this hole if the host declines it: the methods of earlier holes have run already.
func (h *hole) encode(to []byte, depth int) (longer []byte, ok bool) {
	d, how := (*description)(h.shape), declined
	switch own := d.foreign&inEncoding != 0; {
	case !own && d.kind == unionKind:
		longer, how = appendAny(to, *(*any)(h.at), depth)
	case !own && d.kind == mapKind:
		longer, how = appendValue(to, d, address(d.entries(d.valueAt(h.at))), isEntries, depth)
	}
	if how == declined {
		return d.appendForeign(to, h.at, h.flags&isAddressable != 0)
	}
	return longer, how == done
}

func (d *description) entries(of reflect.Value) *mapEntries {
	count := of.Len()
	all := &mapEntries{newArray(typeWord(d.typ.Key()), count), newArray(typeWord(d.typ.Elem()), count), uint64(count)}
	for n, each := 0, of.MapRange(); each.Next(); n++ {
		key, value := d.entry(all, n)
		(*description)(d.key).valueAt(key).SetIterKey(each)
		(*description)(d.element).valueAt(value).SetIterValue(each)
	}
	return all
}
