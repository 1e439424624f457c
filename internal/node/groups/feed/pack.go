package feed

import (
	"bytes"

	"github.com/klauspost/compress/snappy"
)

// Most of what large values cost is their three copies in a shard, so a batch is compressed before it leaves.
const (
	packedMark = 0 // with which no plain batch begins, since a group's name is never empty
	// A stolen edge's batch can't unpack to more than maxPacked either.
	minPacked, maxPacked = 2 << 10, 2 * batchBytes
)

// A packer keeps its buffers from batch to batch.
type packer struct{ plain, packed []byte }

// pack gives a batch as it is stored. It takes the one that it is given, as the next plain.
func (p *packer) pack(batch []byte) []byte {
	if len(batch) > maxPacked {
		p.plain = nil
		return batch
	}
	if p.plain = batch[:0]; len(batch) >= minPacked {
		if p.packed = snappy.Encode(p.packed[:cap(p.packed)], batch); len(p.packed) < len(batch)*7/8 {
			return append([]byte{packedMark}, p.packed...)
		}
	}
	return bytes.Clone(batch)
}

// unpackedBytes is zero unless a stored batch is packed, and within the limit.
func unpackedBytes(stored []byte) int {
	if packed, ok := bytes.CutPrefix(stored, []byte{packedMark}); ok {
		if n, _ := snappy.DecodedLen(packed); n <= maxPacked {
			return n
		}
	}
	return 0
}

// unpack gives a batch that is valid until the next call.
func (p *packer) unpack(stored []byte) (batch []byte, sound bool) {
	if unpackedBytes(stored) == 0 {
		return stored, !bytes.HasPrefix(stored, []byte{packedMark})
	}
	batch, err := snappy.Decode(p.plain[:cap(p.plain)], stored[1:])
	p.plain = batch[:0]
	return batch, err == nil
}
