package sandbox

import (
	"math"

	"tagalong/internal/sandbox/hostjson"
)

func (in *instance) decodeJSON(a []uint64) {
	var done bool
	in.pending, done = hostjson.Decode(in.pending[:0], in.memory.Bytes(), in, in.bytes(a[0], a[1]), uint32(a[2]), uint32(a[3]), uint32(a[4]))
	in.offerIf(done, a)
}

func (in *instance) encodeJSON(a []uint64) {
	var done bool
	in.pending, done = hostjson.Encode(in.pending[:0], in.memory.Bytes(), in, uint32(a[0]), uint32(a[1]), uint32(a[2]))
	in.offerIf(done, a)
}

func (in *instance) offerIf(done bool, a []uint64) {
	if in.offer(a); !done {
		a[0] = math.MaxUint32
	}
}

// Charge makes an instance a hostjson.Meter.
func (in *instance) Charge(fuel int) { in.charge(fuel) }
