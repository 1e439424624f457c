package feed

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

// Function names the shards' function.
const Function = "$feed"

const (
	appendMethod = "append" // takes a batch
	readMethod   = "read"   // takes a position, and gives an excerpt

	headKey   = "h"
	batchKeys = "b" // position

	excerptBytes = 128 << 10
)

// Shard names one of a function's shards.
func Shard(function string, n int) state.Group {
	return state.Group(Function + "/" + function + "/" + strconv.Itoa(n))
}

// ShardOf numbers the shard that has a group's changes.
func ShardOf(group state.Group) int { return int(group.Bucket()) % service.FeedShards }

// EdgeMayAsk reports whether a shard runs a method for an edge, which has no need to read.
func EdgeMayAsk(method string) bool { return method == appendMethod }

// Appends reports whether a call brings a shard a batch. That is a write, though it has no request ID.
func Appends(to state.Group, method string) bool {
	return method == appendMethod && to.Public().Function == Function
}

// Retention says how much a shard keeps.
type Retention struct {
	Bytes uint64
	For   time.Duration
}

// Kept is every shard's retention.
var Kept = Retention{Bytes: 256 << 20, For: 7 * 24 * time.Hour}

// extent is a shard's positions, which count bytes. They begin at a number taken from the clock,
// so a position from another cluster, such as the one that a backup was made of, is none of them.
type extent struct {
	Began, End uint64
	Trimmed    uint64 // no batch is below it
}

func (e *extent) Code(c *wire.Coder) {
	wire.Uint(c, &e.Began)
	wire.Uint(c, &e.End)
	wire.Uint(c, &e.Trimmed)
}

// excerpt is the batches that follow a position.
type excerpt struct {
	Batches   [][]byte
	Next      uint64
	Gap, More bool
}

func (e *excerpt) Code(c *wire.Coder) {
	wire.Each(c, &e.Batches, wire.Bytes)
	wire.Uint(c, &e.Next)
	wire.Flags(c, &e.Gap, &e.More)
}

func (e *excerpt) bytes() (sum int) {
	for _, batch := range e.Batches {
		sum += plainBytes(batch)
	}
	return sum
}

func plainBytes(batch []byte) int { return max(len(batch), unpackedBytes(batch)) }

func batchKey(position uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(batchKeys), position))
}

func scanBatches(keys function.State, from uint64, visit func(position uint64, batch []byte) bool) {
	keys.Scan(batchKeys, batchKey(from), func(key, batch []byte) bool { return visit(binary.BigEndian.Uint64(key[len(batchKeys):]), batch) })
}

// Run runs a shard's method.
func (r Retention) Run(inv *function.Invocation) function.Outcome {
	var e extent
	if stored, ok := inv.State.Get(headKey); ok {
		wire.MustDecode(stored, &e)
	}
	switch {
	case inv.Method == appendMethod && len(inv.Argument) > 0:
		return function.Outcome{Effects: r.append(inv, e), Observed: inv.Now.UnixMilli()}
	case inv.Method == readMethod:
		from, _ := binary.Uvarint(inv.Argument)
		return function.Outcome{Result: wire.Encode(e.read(inv.State, from))}
	}
	return function.Outcome{Err: call.Errorf(call.BadRequest, "a feed's shard can't run %q on that argument", inv.Method)}
}

func (r Retention) append(inv *function.Invocation, e extent) []function.Effect {
	if e.Began == 0 {
		start := uint64(max(inv.Now.UnixMilli(), 1)) << 20
		e = extent{start, start, start}
	}
	expires := inv.Now.Add(r.For + time.Hour).Truncate(time.Hour) // so that the shard seldom wakes
	effects := []function.Effect{{Op: function.Put, Key: batchKey(e.End), Value: inv.Argument, At: expires.UnixMilli()}}
	if e.End += uint64(len(inv.Argument)); e.End-e.Trimmed > r.Bytes+r.Bytes/1024 { // one scan serves many appends
		scanBatches(inv.State, e.Trimmed, func(position uint64, _ []byte) bool {
			if e.End-position > r.Bytes {
				effects = append(effects, function.Effect{Op: function.Delete, Key: batchKey(position)})
			}
			return e.End-position > r.Bytes
		})
		e.Trimmed = min(e.End-r.Bytes, e.End-uint64(len(inv.Argument)))
	}
	return append(effects, function.Effect{Op: function.Put, Key: headKey, Value: wire.Encode(&e)})
}

// read takes zero for the shard's first position.
func (e *extent) read(keys function.State, from uint64) *excerpt {
	x := &excerpt{Next: cmp.Or(from, e.Began)}
	if from > e.End {
		x.Next, x.Gap = e.Began, true
	}
	size := 0
	scanBatches(keys, x.Next, func(position uint64, batch []byte) bool {
		if x.More = size >= excerptBytes || size > 0 && position != x.Next; !x.More {
			x.Batches, x.Gap = append(x.Batches, bytes.Clone(batch)), x.Gap || position != x.Next
			x.Next, size = position+uint64(len(batch)), size+plainBytes(batch)
		}
		return !x.More
	})
	if size == 0 && x.Next != e.End {
		x.Next, x.Gap = e.End, true
	}
	x.More = x.Next != e.End
	return x
}
