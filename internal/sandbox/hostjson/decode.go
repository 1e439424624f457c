package hostjson

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"math"
	"strconv"
	"sync"
	"time"
	"unsafe"
)

// Decode stores some JSON in the value at an address, and appends the holes that it leaves.
// New values come from their shapes' spares, which the guest has allocated as its collector requires, and strings from those of the shape textShape.
// If there are too few it changes nothing, and the holes ask for more.
func Decode(holes, memory []byte, meter Meter, text []byte, textShape, valueShape, at uint32) (_ []byte, done bool) {
	d := decoders.Get().(*decoder)
	d.session, d.scanner = session{memory: memory, meter: meter, holes: d.holes[:0]}, scanner{input: text}
	d.strings, d.writes, d.pools, d.gaps, d.reused = d.strings[:0], d.writes[:0], d.pools[:0], d.gaps[:0], d.reused[:0]
	d.blocks = append(d.blocks[:0], block{}, block{})
	d.textShape, d.texts, d.lots, d.lotOf = address(textShape), d.texts[:0], d.lots[:0], nil
	done = d.attempt(func() {
		require(len(text) <= maxTextBytes)
		d.spend(byteFuel * len(text))
		d.root = d.bytes(address(at), uint64(d.shape(address(valueShape)).size))
		d.value(address(valueShape), d.reuse(address(at), 1, address(valueShape)), 0)
		d.end()
		d.closeTextBlock()
		if !d.askForSpares() {
			d.commit()
		}
		holes = d.appendHoles(holes)
	})
	if d.memory, d.meter, d.input, d.root = nil, nil, nil, nil; len(text) <= keptBytes {
		decoders.Put(d)
	}
	return holes, done
}

// AsksForSpares reports whether the holes that Decode gave are requests.
func AsksForSpares(holes []byte) bool {
	return len(holes) > 0 && binary.LittleEndian.Uint64(holes[unsafe.Offsetof(hole{}.at):]) == 0
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// A decoder plans its writes as it reads, and makes them only once the whole text has proved good.
type decoder struct {
	session
	scanner
	plan
	reused []extent
	root   []byte // what of the value is not yet known to be zero
}

func (d *decoder) value(shapeAt address, to place, depth int) {
	require(depth < maxDepth)
	d.spend(valueFuel)
	of, first := d.shape(shapeAt), d.peek()
	switch {
	case of.foreign&inDecoding != 0:
		d.leaveText(shapeAt, to, d.skip(depth))
		return
	case first == 'n' && of.kind != rawKind:
		d.null(of, to)
		return
	}
	switch of.kind {
	case boolKind:
		d.store(to, 1, d.boolean())
	case intKind, uintKind:
		d.store(to, of.size, d.integer(of))
	case floatKind:
		d.float(of, to)
	case stringKind:
		from := len(d.strings)
		d.strings = d.appendString(d.strings)
		d.storeString(to, from)
	case bytesKind:
		d.base64(shapeAt, to)
	case rawKind:
		d.requireZero(to.plus(16))
		from := len(d.strings)
		d.strings = append(d.strings, d.skip(depth)...)
		d.storeSlice(shapeAt, to, d.placeText(from), uint32(len(d.strings)-from))
	case timeKind:
		d.time(shapeAt, to, d.skip(depth))
	case pointerKind:
		if target := d.old(to); target != 0 {
			d.value(of.element, d.reuse(target, 1, of.element), depth+1)
		} else {
			d.box(of.element, to, depth)
		}
	case sliceKind:
		d.slice(shapeAt, to, depth)
	case arrayKind:
		require(d.elements(of, to, of.count, depth) == of.count)
	case structKind:
		d.fields(d.members(of), to, depth)
	case mapKind:
		d.entries(shapeAt, to, depth)
	case unionKind:
		d.union(d.members(of), first, to, depth)
	default:
		require(false)
	}
}

// old gives a word as it was before the decoding.
func (d *decoder) old(word place) uint64 {
	if word.block != oldBlock {
		return 0
	}
	return d.word(word.offset)
}

// requireZero declines a used union or raw value, which the library would decode through.
func (d *decoder) requireZero(word place) { require(d.old(word) == 0) }

// reuse decodes into values that exist, as the library does. It declines to reach any twice, since old wouldn't show the first time's writes.
func (d *decoder) reuse(at address, count uint32, shapeAt address) place {
	const most = 64
	next := extent{at, at + uint64(count)*uint64(d.shape(shapeAt).size)}
	require(len(d.reused) < most)
	for _, each := range d.reused {
		require(each.to <= next.from || next.to <= each.from)
	}
	d.spend(probeFuel * len(d.reused))
	d.reused = append(d.reused, next)
	return place{oldBlock, at}
}

type extent struct{ from, to address }

// slice fills the capacity that a slice has, and declines to outgrow it.
func (d *decoder) slice(shapeAt address, to place, depth int) {
	of := d.shape(shapeAt)
	capacity := uint32(min(d.old(to.plus(16)), math.MaxUint32))
	if capacity == 0 {
		elements := d.open()
		count := d.elements(of, elements, math.MaxUint32, depth)
		d.close(elements.block, of.element, count)
		d.storeSlice(shapeAt, to, elements, count)
	} else if count := d.elements(of, d.reuse(d.old(to), capacity, of.element), capacity, depth); count > 0 {
		d.store(to.plus(8), 8, uint64(count))
	} else {
		d.storeSlice(shapeAt, to, place{}, 0)
	}
}

func (d *decoder) null(of *shape, to place) {
	d.literal("null")
	switch of.kind {
	case unionKind:
		d.requireZero(to)
	case pointerKind, mapKind:
		d.store(to, 8, 0)
	case sliceKind, bytesKind:
		for word := range uint64(3) {
			d.store(to.plus(8*word), 8, 0)
		}
	}
}

func (d *decoder) float(of *shape, to place) {
	d.spend(floatFuel)
	number := d.number()
	require(len(number) < 100) // longer ones can take strconv far longer than they pay for
	f, err := strconv.ParseFloat(unsafe.String(&number[0], len(number)), 8*int(of.size))
	if require(err == nil); of.size == 4 {
		d.store(to, 4, uint64(math.Float32bits(float32(f))))
	} else {
		d.store(to, 8, math.Float64bits(f))
	}
}

func (d *decoder) base64(shapeAt address, to place) {
	from := len(d.strings)
	both := d.appendString(d.strings)
	encoded := len(both)
	both, err := base64.StdEncoding.AppendDecode(both, both[from:])
	require(err == nil)
	d.strings = append(both[:from], both[encoded:]...)
	d.storeSlice(shapeAt, to, d.placeText(from), uint32(len(d.strings)-from))
}

// time leaves one in another zone than UTC to the guest, which must make its location.
func (d *decoder) time(shapeAt address, to place, text []byte) {
	d.spend(floatFuel)
	var t time.Time
	if !bytes.HasSuffix(text, []byte(`Z"`)) || t.UnmarshalJSON(text) != nil {
		d.leaveText(shapeAt, to, text)
		return
	}
	d.store(to, 8, uint64(t.Nanosecond()))
	d.store(to.plus(8), 8, uint64(t.Unix()+secondsTo1970))
	d.store(to.plus(16), 8, 0)
}

// box decodes a new value, and stores its address.
func (d *decoder) box(shapeAt address, pointer place, depth int) {
	value := d.open()
	d.value(shapeAt, value, depth+1)
	d.close(value.block, shapeAt, 1)
	d.storeAddress(pointer, value)
}

func (d *decoder) elements(of *shape, to place, most uint32, depth int) (count uint32) {
	size := uint64(d.shape(of.element).size)
	for ; d.more(count, ']'); count++ {
		require(count < most)
		d.value(of.element, to.plus(uint64(count)*size), depth+1)
	}
	return count
}

func (d *decoder) fields(members []member, to place, depth int) {
	var seen [4]uint64
	for n, next := uint32(0), 0; d.more(n, '}'); n++ {
		i := d.field(members, next)
		if i < 0 {
			d.spend(valueFuel + byteFuel*len(d.skip(depth)))
			continue
		}
		word, bit := &seen[i/64%len(seen)], uint64(1)<<(i%64)
		require(*word&bit == 0) // the library would merge the two
		*word, next = *word|bit, i+1
		if m := &members[i]; m.options&inQuotes != 0 {
			of := d.shape(m.shape)
			d.store(to.plus(uint64(m.offset)), of.size, d.quotedInteger(of))
		} else {
			d.value(m.shape, to.plus(uint64(m.offset)), depth+1)
		}
	}
}

// field reads a name and its colon, and finds its member, or gives -1. Stored values have them in order, so it first tries the next.
func (d *decoder) field(members []member, next int) int {
	if next < len(members) {
		label := d.bytes(members[next].label, uint64(members[next].labelBytes))
		if d.spend(len(label) / 4); bytes.HasPrefix(d.input[d.at:], label) {
			d.at += len(label)
			return next
		}
	}
	from := len(d.strings)
	both := d.appendString(d.strings)
	d.strings = both[:from]
	d.expect(':')
	for _, equal := range [...]func(a, b []byte) bool{bytes.Equal, bytes.EqualFold} {
		for i := range members {
			name := d.bytes(members[i].name, uint64(members[i].nameBytes))
			if d.spend(probeFuel + len(name)); equal(name, both[from:]) {
				return i
			}
		}
	}
	return -1
}

func (d *decoder) entries(shapeAt address, to place, depth int) {
	of := d.shape(shapeAt)
	key, size := d.shape(of.key), uint64(d.shape(of.element).size)
	keys, values, count := d.open(), d.open(), uint32(0)
	for ; d.more(count, '}'); count++ {
		if slot := keys.plus(uint64(count) * uint64(key.size)); key.kind == stringKind {
			require(d.peek() == '"')
			d.value(of.key, slot, depth+1)
		} else {
			d.store(slot, key.size, d.quotedInteger(key))
		}
		d.expect(':')
		d.value(of.element, values.plus(uint64(count)*size), depth+1)
	}
	d.close(keys.block, of.key, count)
	d.close(values.block, of.element, count)
	if count == 0 { // their addresses might be past the end of the spares, which would mislead the collector
		keys, values = place{}, place{}
	}
	d.leaveGap(gap{to, keys, values}, hole{shape: shapeAt, entries: mapEntries{count: uint64(count)}})
}

func (d *decoder) union(members []member, first byte, to place, depth int) {
	d.requireZero(to)
	i := numberMember
	switch first {
	case 't', 'f':
		i = boolMember
	case '"':
		i = stringMember
	case '[':
		i = arrayMember
	case '{':
		i = objectMember
	}
	require(i < len(members))
	if d.store(to, 8, uint64(members[i].offset)); i == objectMember {
		d.value(members[i].shape, to.plus(8), depth+1)
	} else {
		d.box(members[i].shape, to.plus(8), depth)
	}
}

// leaveText leaves the value that was just skipped to the guest. That may fail, and the guest can put back only a root that was zero.
func (d *decoder) leaveText(shapeAt address, to place, text []byte) {
	d.spend(byteFuel*len(text) + len(d.root))
	d.root = bytes.TrimLeft(d.root, "\x00")
	require(len(d.root) == 0)
	d.leaveGap(gap{at: to}, hole{shape: shapeAt, from: uint32(d.at - len(text)), to: uint32(d.at)})
}

// storeString stores what the decoded strings have gained since they had some length.
func (d *decoder) storeString(to place, from int) {
	if from == len(d.strings) {
		d.store(to, 8, 0)
	} else {
		d.storeAddress(to, d.placeText(from))
	}
	d.store(to.plus(8), 8, uint64(len(d.strings)-from))
}

// storeSlice points an empty slice at its shape: it isn't nil, and an address past the end of an allocation would mislead the collector.
func (d *decoder) storeSlice(shapeAt address, to, elements place, count uint32) {
	if count == 0 {
		elements = place{oldBlock, shapeAt}
	}
	d.storeAddress(to, elements)
	d.store(to.plus(8), 8, uint64(count))
	d.store(to.plus(16), 8, uint64(count))
}
