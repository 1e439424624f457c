package sandbox

import (
	"math"

	"tagalong/internal/sandbox/hostjson"
)

func (in *instance) decodeJSON(a []uint64) {
	var done bool
	in.converted, done = hostjson.Decode(in.dropConverted(), in.memory.Bytes(), in, in.bytes(a[0], a[1]), uint32(a[2]), uint32(a[3]), uint32(a[4]))
	in.offerIf(done, a)
}

func (in *instance) encodeJSON(a []uint64) {
	var done bool
	in.converted, done = hostjson.Encode(in.dropConverted(), in.memory.Bytes(), in, uint32(a[0]), uint32(a[1]), uint32(a[2]))
	in.offerIf(done, a)
}

func (in *instance) offerIf(done bool, a []uint64) {
	in.charge(len(in.converted))
	if a[0] = uint64(len(in.converted)); !done {
		a[0] = math.MaxUint32
	}
}

// Charge makes an instance a hostjson.Meter.
func (in *instance) Charge(fuel int) { in.charge(fuel) }
