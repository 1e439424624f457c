//go:build tagalong_reseed

package guest

import (
	old "math/rand"
	"math/rand/v2"
	"sync/atomic"
	_ "unsafe" // for go:linkname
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
}
