package feed

import (
	"bytes"

	"tagalong/internal/wire"
)

// An excerpt has excerptBytes, or up to stepBytes if its reader asks for more.
const excerptBytes = 128 << 10

// wish is the argument of a read. The fifth release sends and heeds only its From.
type wish struct {
	stretch // a shard ignores its end
	Reader  string
	Bytes   uint32
}

func (w *wish) Code(c *wire.Coder) {
	if wire.Uint(c, &w.From); wire.More(c, true) {
		wire.Uint(c, &w.To)
		wire.String(c, &w.Reader)
		wire.Uint(c, &w.Bytes)
	}
}

func (w *wish) excerpt() *excerpt { return &excerpt{Next: w.From, most: int(min(w.Bytes, stepBytes))} }

// excerpt is the batches that follow a position.
type excerpt struct {
	Batches   [][]byte
	Next      uint64
	Gap, More bool
	Volume    volume // unless it is zero, has the batches from Next on

	bytes, most int // once unpacked
}

func (x *excerpt) Code(c *wire.Coder) {
	wire.Each(c, &x.Batches, wire.Bytes)
	wire.Uint(c, &x.Next)
	if wire.Flags(c, &x.Gap, &x.More); wire.More(c, x.Volume.To != 0) {
		x.Volume.Code(c)
	}
}

func plainBytes(batch []byte) int { return max(len(batch), unpackedBytes(batch)) }

func (x *excerpt) plainBytes() (sum int) {
	for _, batch := range x.Batches {
		sum += plainBytes(batch)
	}
	return sum
}

func (x *excerpt) full() bool { return x.bytes >= max(x.most, excerptBytes) }

// take is offered the batches from Next on, in order, and reports whether it took this one. Only its first may come after a gap.
func (x *excerpt) take(position uint64, batch []byte) bool {
	if x.full() || x.bytes > 0 && position != x.Next {
		return false
	}
	x.Batches, x.Gap = append(x.Batches, bytes.Clone(batch)), x.Gap || position != x.Next
	x.Next, x.bytes = position+uint64(len(batch)), x.bytes+plainBytes(batch)
	return true
}

// end follows the last batch of a log that reaches a position.
func (x *excerpt) end(position uint64) {
	if x.bytes == 0 && x.Next != position {
		x.Next, x.Gap = position, true
	}
	x.More = x.Next != position
}

// visit goes through the batches with their positions, while it is told to.
func (x *excerpt) visit(visit func(position uint64, batch []byte) bool) {
	position := x.Next
	for _, batch := range x.Batches {
		position -= uint64(len(batch))
	}
	for _, batch := range x.Batches {
		if !visit(position, batch) {
			return
		}
		position += uint64(len(batch))
	}
}
