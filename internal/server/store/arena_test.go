package store

import (
	"encoding/binary"
	"math"
	"testing"
)

// A restart replays both log files into one layer, and each may have passed twice its limit by a turn's writes.
func TestAddressesLastForTheLargestLayer(t *testing.T) {
	const sampleBytes, turnBytes = 8 << 20, 64 << 20
	largest := 2 * (2*limitsFor(math.MaxInt64).log + turnBytes)
	for size := 1 << 10; size <= 2*chunkBytes; size += 1 << 10 {
		l, value := newLayer(), make([]byte, size)
		for i := range sampleBytes / size {
			l.apply(opSet, binary.BigEndian.AppendUint32([]byte("key"), uint32(i)), value)
		}
		if int64(l.end())*(largest/sampleBytes) > math.MaxUint32 {
			t.Errorf("%d MiB of values of %d bytes need more addresses than there are", largest>>20, size)
		}
	}
}
