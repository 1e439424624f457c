package main

import "math/bits"

// A set holds indexes of writes.
type set []uint64

func (s set) has(i int) bool { return i/64 < len(s) && s[i/64]>>(i%64)&1 == 1 }

func (s *set) grow(words int) { *s = append(*s, make(set, max(0, words-len(*s)))...) }

func (s *set) add(i int) {
	s.grow(i/64 + 1)
	(*s)[i/64] |= 1 << (i % 64)
}

func (s *set) addAll(other set) {
	s.grow(len(other))
	for i, word := range other {
		(*s)[i] |= word
	}
}

// beyond returns a member that the other set lacks.
func (s set) beyond(other set) (int, bool) {
	for i, word := range s {
		if i < len(other) {
			word &^= other[i]
		}
		if word != 0 {
			return 64*i + bits.TrailingZeros64(word), true
		}
	}
	return 0, false
}
