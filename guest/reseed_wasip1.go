//go:build tagalong_reseed

package guest

import (
	old "math/rand"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"unsafe"

	"tagalong/guest/internal/abi"
)

// The Go runtime seeds math/rand once, before the snapshot, so rand.IntN would give the same numbers in every call.
// Neither package lets a program replace its source, hence these links, which need -ldflags=-checklinkname=0.

//go:linkname globalRand math/rand/v2.globalRand
var globalRand *rand.Rand

//go:linkname oldGlobalRand math/rand.globalRandGenerator
var oldGlobalRand atomic.Pointer[old.Rand]

type source struct{}

func (source) Uint64() uint64 { return platform.Uint64() }

func (s source) Int63() int64 { return int64(s.Uint64() >> 1) }
func (source) Seed(int64)     {}

func init() {
	globalRand = rand.New(source{})
	oldGlobalRand.Store(old.New(source{}))
	if general, cheap := findRuntimeRandomness(), findCheapRandomness(); general != nil {
		reseed = func() {
			abi.Randomize(general)
			*cheap = runtimeRand()
		}
	}
}

//go:linkname runtimeRand runtime.rand
func runtimeRand() uint64

//go:linkname thread runtime.getm
func thread() *[256]uint64

// findRuntimeRandomness finds the generator behind map order and maphash: 32 outputs, and then their seed, in the runtime's thread.
// It looks for the outputs, so that it needs no offsets, and gives nil if another release of Go keeps them otherwise.
func findRuntimeRandomness() []byte {
	const outputs, seed = 32, 4
	words, first, run := thread()[:], 0, 0
	for range 4 * outputs {
		if at := slices.Index(words, runtimeRand()); at != first+run {
			first, run = at, 0
		}
		if run++; run == outputs && first >= 0 {
			return unsafe.Slice((*byte)(unsafe.Pointer(&words[first])), 8*(outputs+seed))
		}
	}
	return nil
}

//go:linkname cheapRand runtime.cheaprand
func cheapRand() uint32

// findCheapRandomness finds the generator behind select, as the word of the runtime's thread that a draw changes. Failing that it gives a spare word.
func findCheapRandomness() *uint64 {
	words := thread()
	before := *words
	cheapRand()
	for i := range words {
		if words[i] != before[i] {
			return &words[i]
		}
	}
	return new(uint64)
}
