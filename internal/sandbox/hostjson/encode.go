package hostjson

import (
	"encoding/base64"
	"encoding/binary"
	"math"
	"slices"
	"strconv"
	"time"
)

// Encode appends the JSON of the value at an address, then the holes in it, and then their number in four bytes.
func Encode(to, memory []byte, meter Meter, valueShape, at, flags uint32) (_ []byte, done bool) {
	e := encoder{session: session{memory: memory, meter: meter}, out: to}
	done = e.attempt(func() {
		if valueFlags(flags)&isEntries != 0 {
			e.listedMap(e.shape(address(valueShape)), address(at))
		} else {
			e.value(address(valueShape), address(at), valueFlags(flags), 0)
		}
		e.spend(len(e.out))
		to = binary.LittleEndian.AppendUint32(e.appendHoles(e.out), uint32(len(e.holes)))
	})
	return to, done
}

type encoder struct {
	session
	out []byte
}

func (e *encoder) value(shapeAt, at address, flags valueFlags, depth int) {
	require(depth < maxDepth && len(e.out) <= maxTextBytes)
	e.spend(valueFuel)
	if cap(e.out)-len(e.out) < 256 {
		e.out = slices.Grow(e.out, len(e.out)+256) // append would grow it by a quarter
	}
	of := e.shape(shapeAt)
	switch {
	case of.foreign&inEncoding != 0:
		e.leaveValue(shapeAt, at, flags)
		return
	case nullable&(1<<of.kind) != 0 && e.word(at) == 0:
		e.out = append(e.out, "null"...)
		return
	}
	switch of.kind {
	case boolKind:
		e.out = strconv.AppendBool(e.out, e.bytes(at, 1)[0] != 0)
	case intKind, uintKind:
		e.out = e.appendInteger(e.out, of, at)
	case floatKind:
		e.spend(floatFuel)
		e.out = appendFloat(e.out, e.float(of, at), of.size == 4)
	case stringKind:
		e.out = appendQuoted(e.out, e.paidText(at))
	case bytesKind:
		e.out = append(base64.StdEncoding.AppendEncode(append(e.out, '"'), e.paidText(at)), '"')
	case rawKind:
		e.out = appendCompact(e.out, e.paidText(at))
	case timeKind:
		e.time(shapeAt, at)
	case pointerKind:
		e.value(of.element, e.word(at), isAddressable, depth+1)
	case sliceKind:
		e.elements(of, e.word(at), e.word(at+8), isAddressable, depth)
	case arrayKind:
		e.elements(of, at, uint64(of.count), flags, depth)
	case structKind:
		e.fields(e.members(of), at, flags, depth)
	case mapKind:
		if header := e.word(at); of.slotBytes > 0 && e.word(header+24) == 0 {
			e.smallMap(of, header, depth)
		} else {
			e.leaveValue(shapeAt, at, flags)
		}
	case unionKind:
		e.union(shapeAt, at, depth)
	default:
		require(false)
	}
}

// nullable is the set of kinds that are null if their first word is zero.
const nullable uint64 = 1<<bytesKind | 1<<rawKind | 1<<pointerKind | 1<<sliceKind | 1<<mapKind | 1<<unionKind

func (e *encoder) leaveValue(shapeAt, at address, flags valueFlags) {
	e.leave(hole{shape: shapeAt, at: at, from: uint32(len(e.out)), flags: flags})
}

func (e *encoder) paidText(at address) []byte {
	text := e.text(at)
	require(len(text) <= maxTextBytes)
	e.spend(byteFuel * len(text))
	return text
}

func (e *encoder) appendInteger(to []byte, of *shape, at address) []byte {
	n := e.unsigned(at, of.size)
	if of.kind == uintKind {
		return strconv.AppendUint(to, n, 10)
	}
	unused := 64 - 8*min(of.size, 8)
	return strconv.AppendInt(to, int64(n<<unused)>>unused, 10)
}

func (e *encoder) float(of *shape, at address) float64 {
	if of.size == 4 {
		return float64(math.Float32frombits(uint32(e.unsigned(at, 4))))
	}
	return math.Float64frombits(e.word(at))
}

// time leaves one with a location or a monotonic reading to the guest.
func (e *encoder) time(shapeAt, at address) {
	e.spend(floatFuel)
	nanoseconds := e.word(at)
	if nanoseconds >= uint64(time.Second) || e.word(at+16) != 0 {
		e.leaveValue(shapeAt, at, 0)
		return
	}
	text, err := time.Unix(int64(e.word(at+8))-secondsTo1970, int64(nanoseconds)).UTC().AppendText(append(e.out, '"'))
	require(err == nil)
	e.out = append(text, '"')
}

func (e *encoder) elements(of *shape, at address, count uint64, flags valueFlags, depth int) {
	size := uint64(e.shape(of.element).size)
	e.out = append(e.out, '[')
	for i := range count {
		e.value(of.element, at+i*size, flags, depth+1)
		e.out = append(e.out, ',')
	}
	e.close(count > 0, ']')
}

// close ends an array or object, in place of its last item's comma.
func (e *encoder) close(comma bool, closing byte) {
	if comma {
		e.out = e.out[:len(e.out)-1]
	}
	e.out = append(e.out, closing)
}

func (e *encoder) fields(members []member, at address, flags valueFlags, depth int) {
	e.out = append(e.out, '{')
	start := len(e.out)
	for i := range members {
		m := &members[i]
		field := at + uint64(m.offset)
		if e.spend(probeFuel); m.options&(omittedIfEmpty|omittedIfZero) != 0 && e.omits(m, field, depth) {
			continue
		}
		require(len(e.out)+int(m.labelBytes) <= maxTextBytes)
		e.spend(int(m.labelBytes))
		e.out = append(e.out, e.bytes(m.label, uint64(m.labelBytes))...)
		if m.options&inQuotes != 0 {
			e.out = append(e.appendInteger(append(e.out, '"'), e.shape(m.shape), field), '"')
		} else {
			e.value(m.shape, field, flags, depth+1)
		}
		e.out = append(e.out, ',')
	}
	e.close(len(e.out) > start, '}')
}

func (e *encoder) union(shapeAt, at address, depth int) {
	tag := e.word(at)
	for _, m := range e.members(e.shape(shapeAt)) {
		if e.spend(probeFuel); uint64(m.offset) != tag {
			continue
		}
		if at += 8; e.shape(m.shape).kind != mapKind {
			at = e.word(at)
		}
		e.value(m.shape, at, 0, depth+1)
		return
	}
	e.leaveValue(shapeAt, at, 0)
}
