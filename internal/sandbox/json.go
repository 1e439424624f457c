package sandbox

import (
	"math"

	"tagalong/internal/sandbox/hostjson"
)

// Earlier releases seldom read a text twice, and pinned no goroutine. Both are waived, so that a call which fitted its limit then still does.

func (in *instance) decodeJSON(a []uint64) {
	var done bool
	start := in.usedFuel()
	if in.shortSince > 0 {
		in.waive(start - in.shortSince)
	}
	in.pending, done = hostjson.Decode(in.pending[:0], in.memory.Bytes(), in, in.bytes(a[0], a[1]), uint32(a[2]), uint32(a[3]), uint32(a[4]))
	if in.shortSince = 0; hostjson.AsksForSpares(in.pending) {
		in.shortSince = start
	}
	in.offerIf(done, a)
}

func (in *instance) encodeJSON(a []uint64) {
	var done bool
	in.pending, done = hostjson.Encode(in.pending[:0], in.memory.Bytes(), in, uint32(a[0]), uint32(a[1]), uint32(a[2]))
	in.offerIf(done, a)
}

func (in *instance) offerIf(done bool, a []uint64) {
	in.waive(pinFuel)
	in.offer(a)
	if in.converted = true; !done {
		a[0] = math.MaxUint32
	}
}

// Charge makes an instance a hostjson.Meter.
func (in *instance) Charge(fuel int) { in.charge(fuel) }
