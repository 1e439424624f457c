// Package hostjson converts between JSON and values in a guest's memory, exactly as Go's encoding/json would in the guest,
// where it is ten to forty times slower (journal/decisions/functions/host-json.md).
//
// The guest describes its types in its own memory, so the host keeps nothing from one conversion to the next, and trusts none of it.
// The host reports no errors. At anything wrong or unusual it declines, having changed nothing, and the guest's own library decides.
package hostjson

import (
	"encoding/binary"
	"unsafe"
)

// Meter is told of work as it is done, in units of fuel. It may panic to stop it.
type Meter interface{ Charge(fuel int) }

// These bound the host's memory and stack.
const (
	maxTextBytes = 8 << 20
	maxSteps     = 1 << 18 // holes, blocks and writes of one conversion
	maxDepth     = 200
	keptBytes    = 256 << 10 // a conversion of more than this leaves no scratch space for the next
)

// Prices in fuel.
const (
	byteFuel  = 4
	valueFuel = 60
	floatFuel = 200 // also of a time
	probeFuel = 8   // to compare two names, besides their bytes
	sliceFuel = 20_000
)

type address = uint64

// session is what decoding and encoding share.
type session struct {
	memory []byte
	meter  Meter
	owed   int
	holes  []hole
}

type declined struct{}

// require declines the conversion unless a condition holds.
func require(condition bool) {
	if !condition {
		panic(declined{})
	}
}

// attempt reports whether a conversion was not declined.
func (s *session) attempt(convert func()) (done bool) {
	defer func() {
		if !done {
			if reason := recover(); reason != (declined{}) {
				panic(reason)
			}
		}
		s.meter.Charge(s.owed)
	}()
	convert()
	return true
}

func (s *session) spend(fuel int) {
	if s.owed += fuel; s.owed > sliceFuel {
		s.settle()
	}
}

func (s *session) settle() {
	s.meter.Charge(s.owed)
	s.owed = 0
}

func (s *session) leave(h hole) {
	require(len(s.holes) < maxSteps)
	s.holes = append(s.holes, h)
}

func (s *session) appendHoles(to []byte) []byte {
	return append(to, unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(s.holes))), len(s.holes)*int(unsafe.Sizeof(hole{})))...)
}

func (s *session) bytes(at address, length uint64) []byte {
	require(at <= uint64(len(s.memory)) && length <= uint64(len(s.memory))-at)
	return s.memory[at : at+length]
}

func (s *session) word(at address) uint64 { return binary.LittleEndian.Uint64(s.bytes(at, 8)) }

// text gives the bytes of a string or a slice.
func (s *session) text(at address) []byte { return s.bytes(s.word(at), s.word(at+8)) }

// unsigned reads an integer of up to eight bytes.
func (s *session) unsigned(at address, size uint32) uint64 {
	if size == 8 {
		return s.word(at)
	}
	var word [8]byte
	copy(word[:], s.bytes(at, uint64(size)))
	return binary.LittleEndian.Uint64(word[:])
}

// Shapes and members are read in place. They hold no pointers, and every machine that runs a node is little-endian, as guests are.
func (s *session) members(of *shape) []member {
	all := s.bytes(of.members, uint64(of.count)*uint64(unsafe.Sizeof(member{})))
	return unsafe.Slice((*member)(unsafe.Pointer(unsafe.SliceData(all))), of.count)
}

func (s *session) shape(at address) *shape {
	return (*shape)(unsafe.Pointer(&s.bytes(at, uint64(unsafe.Sizeof(shape{})))[0]))
}

// secondsTo1970 is when Unix time begins, counted from the year 1.
const secondsTo1970 = 62_135_596_800
