package state

import (
	"math"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"tagalong/internal/wire"
)

// Checksum is the sum of the hashes of a state's keys, each with its value. A sum has no order, so a write pays only for what it changes.
// Values are summed apart, since a bounded copy holds nothing else. The zero Checksum is that of no keys.
type Checksum struct{ Values, Rest uint32 }

// NoChecksum is in a header of disk format 2, until its replica is first loaded.
var NoChecksum = Checksum{math.MaxUint32, math.MaxUint32}

// Code implements wire.Value.
func (s *Checksum) Code(c *wire.Coder) {
	wire.Fixed32(c, &s.Values)
	wire.Fixed32(c, &s.Rest)
}

// Hash is one key's share of a sum. It is part of the disk format.
func Hash(key, value []byte) uint32 { return mix(xxhash.Sum64(key), xxhash.Sum64(value)) }

// mix is not linear, or two keys could swap their values unnoticed.
func mix(key, value uint64) uint32 {
	high, low := bits.Mul64(key, value)
	folded := high ^ low
	return uint32(folded>>32) ^ uint32(folded)
}

func (s *Checksum) part(isValue bool) *uint32 {
	if isValue {
		return &s.Values
	}
	return &s.Rest
}

// Add counts a key in.
func (s *Checksum) Add(key string, value []byte) {
	*s.part(key < EndOfValues) += mix(xxhash.Sum64String(key), xxhash.Sum64(value))
}

// Remove counts a key out.
func (s *Checksum) Remove(key string, value []byte) {
	*s.part(key < EndOfValues) -= mix(xxhash.Sum64String(key), xxhash.Sum64(value))
}

// Minus is how far a sum is from another. Later writes to a faulty state leave that as it is.
func (s Checksum) Minus(o Checksum) Checksum { return Checksum{s.Values - o.Values, s.Rest - o.Rest} }

// Matches reports whether the keys that were summed are those of a header, or its values if only those are held.
func (s Checksum) Matches(h *Header, valuesOnly bool) bool {
	return s.Values == h.Checksum.Values && (valuesOnly || s.Rest == h.Checksum.Rest)
}

// Summing works out the checksum of keys that don't change, a slice at a time.
type Summing struct {
	Sum  Checksum
	next string
}

// Advance reads about so many bytes more, and reports whether it has come to the end.
func (s *Summing) Advance(keys Keys, bytes int) (done bool) {
	const keyCost = 64 // reading a key takes about as long as hashing so many bytes more
	from := s.next
	s.next = EndOfKeys
	keys.Scan(from, EndOfKeys, func(key, value []byte) bool {
		if bytes <= 0 {
			s.next = string(key)
			return false
		}
		*s.Sum.part(string(key) < EndOfValues) += Hash(key, value)
		bytes -= keyCost + len(key) + len(value)
		return true
	})
	return s.next == EndOfKeys
}

// Sum reads all the keys at once.
func Sum(keys Keys) Checksum {
	var s Summing
	s.Advance(keys, math.MaxInt)
	return s.Sum
}
