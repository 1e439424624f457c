package feed

import (
	"encoding/binary"
	"strconv"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

// A shard is a log of batches. A position counts bytes, and a reader has missed something just when no batch begins at its own.
// Positions begin at a number taken from the clock, so one from another cluster, such as the one that a backup was made of, is none of them.
//
// The shard holds its newest batches itself. Older ones move to volumes (volume.go), and go when the Policy lets them (upkeep.go).
// Nothing goes that a named reader has yet to acknowledge: a shard that has no room refuses the next batch, which stays in its groups.

// Function names the shards' function.
const Function = "$feed"

const (
	appendMethod = "append" // takes a batch
	readMethod   = "read"   // takes a wish, and gives an excerpt
	ackMethod    = "ack"    // takes a position and a reader's name
	lookMethod   = "look"   // gives the extent
	tendMethod   = "tend"   // takes a report, and gives a plan

	extentKey = "h"
	batchKeys = "b" // position
	markKeys  = "m" // position: when the last batch below it came
	chainKey  = "v"
	alarmKey  = "w" // whose end gives an idle shard an owner

	// ShardBytes is the most that a shard holds itself.
	ShardBytes = 256 << 20
	// stepBytes and stepBatches bound what one write moves or drops, so that it holds up no other work.
	stepBytes, stepBatches = 1 << 20, 2048
)

// Shard names one of a function's shards.
func Shard(function string, n int) state.Group {
	return state.Group(Function + "/" + function + "/" + strconv.Itoa(n))
}

// functionOf takes the name that a shard has among its function's groups.
func functionOf(shard string) string {
	function, _, _ := strings.Cut(shard, "/")
	return function
}

// ShardOf numbers the shard that has a group's changes.
func ShardOf(group state.Group) int { return int(group.Bucket()) % service.FeedShards }

// EdgeMayAsk reports whether a shard runs a method for an edge, which has no need to read.
func EdgeMayAsk(method string) bool { return method == appendMethod }

// Writes reports whether a call may change a shard or a volume. None has a request ID, since each does no harm if it is repeated.
func Writes(to state.Group, method string) bool {
	switch method {
	case appendMethod, ackMethod, tendMethod:
		return to.Public().Function == Function
	case storeMethod, emptyMethod:
		return to.Public().Function == VolumeFunction
	}
	return false
}

func positionKey(prefix string, position uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(prefix), position))
}

func scanPositions(keys function.State, prefix string, from uint64, visit func(position uint64, value []byte) bool) {
	keys.Scan(prefix, positionKey(prefix, from), func(key, value []byte) bool { return visit(binary.BigEndian.Uint64(key[len(prefix):]), value) })
}

// shard is one run of a method.
type shard struct {
	extent
	keys    function.State
	now     int64
	effects []function.Effect
}

// RunShard runs a shard's method.
func (policy Policies) RunShard(inv *function.Invocation) function.Outcome {
	s := &shard{keys: inv.State, now: inv.Now.UnixMilli()}
	if stored, ok := inv.State.Get(extentKey); ok {
		wire.MustDecode(stored, &s.extent)
	}
	s.adopt(policy(functionOf(inv.Group.Name)))
	var r report
	var w wish
	switch position, length := binary.Uvarint(inv.Argument); {
	case inv.Method == appendMethod && len(inv.Argument) > 0:
		return s.outcome(nil, s.append(inv.Argument))
	case inv.Method == readMethod && wire.Decode(inv.Argument, &w) == nil:
		return function.Outcome{Result: wire.Encode(s.read(w))}
	case inv.Method == ackMethod && length > 0:
		return s.outcome(nil, s.acknowledge(string(inv.Argument[length:]), position))
	case inv.Method == lookMethod:
		return function.Outcome{Result: wire.Encode(&s.extent)}
	case inv.Method == tendMethod && wire.Decode(inv.Argument, &r) == nil:
		return s.outcome(wire.Encode(s.tend(&r)), nil)
	}
	return function.Outcome{Err: call.Errorf(call.BadRequest, "a feed's shard can't run %q on that argument", inv.Method)}
}

func (s *shard) outcome(result []byte, err *call.Error) function.Outcome {
	if err != nil {
		return function.Outcome{Err: err}
	}
	s.put(extentKey, wire.Encode(&s.extent), 0)
	return function.Outcome{Result: result, Effects: s.effects, Observed: s.now}
}

func (s *shard) put(key string, value []byte, expires int64) {
	s.effects = append(s.effects, function.Effect{Op: function.Put, Key: key, Value: value, At: expires})
}

func (s *shard) delete(key string) {
	s.effects = append(s.effects, function.Effect{Op: function.Delete, Key: key})
}

func (s *shard) append(batch []byte) *call.Error {
	if r := s.slowest(); r != nil && s.End-r.Holds >= s.Bytes && !mutant.On("a full shard takes more") {
		return call.Errorf(call.Overloaded, "the feed is full of changes that its reader %q has yet to acknowledge", r.Name)
	}
	if s.Bytes > s.ownBytes && s.End-s.Trimmed >= s.ownBytes {
		return call.Errorf(call.Overloaded, "the feed's shard is full, since its older changes have yet to move to other regionals")
	}
	if s.Began == 0 {
		s.begin(uint64(max(s.now, 1)) << 20)
	}
	var expires int64
	if s.Catalog == 0 { // nobody tends such a shard. It wakes once an hour at most
		expires = time.UnixMilli(s.now).Add(service.DefaultFeedKeep + time.Hour).Truncate(time.Hour).UnixMilli()
	} else {
		s.markTime()
	}
	s.put(positionKey(batchKeys, s.End), batch, expires)
	s.End += uint64(len(batch))
	if floor := min(s.floor(0), s.End-uint64(len(batch))); floor > s.Trimmed+s.Bytes/1024 { // one scan serves many appends
		s.trim(floor, len(batch))
	}
	return nil
}

// trim deletes a step's worth, and some bytes more, of the shard's own batches that begin below a position. It reports whether others remain.
func (s *shard) trim(below uint64, extraBytes int) (more bool) {
	from, reached, batches := s.Trimmed, s.Trimmed, 0
	scanPositions(s.keys, batchKeys, from, func(position uint64, batch []byte) bool {
		if position >= below {
			return false
		}
		if more = batches > 0 && reached-from >= uint64(stepBytes+extraBytes) || batches == stepBatches+extraBytes; !more {
			s.delete(positionKey(batchKeys, position))
			reached, batches = position+uint64(len(batch)), batches+1
		}
		return !more
	})
	if s.Trimmed = reached; !more {
		s.Trimmed = max(reached, min(below, s.End))
	}
	return more
}

// acknowledge moves a named reader on. Zero is its place in a shard that it hasn't read.
func (s *shard) acknowledge(name string, position uint64) *call.Error {
	r := s.reader(name)
	switch {
	case r == nil:
		return call.Errorf(call.NoQuorum, "the feed's shard has yet to hear of the reader %.40q", name)
	case position > s.End:
		return call.Errorf(call.Conflict, "the cursor is beyond the feed's end: it is from another cluster")
	}
	r.Cursor, r.Holds = max(r.Cursor, position), max(r.Holds, position)
	return nil
}

// read takes zero for where the named reader has got to, or else for the shard's first position.
func (s *shard) read(w wish) *excerpt {
	if r := s.reader(w.Reader); r != nil && w.From == 0 {
		w.From = r.Cursor
	}
	x := w.excerpt()
	if w.From == 0 || w.From > s.End {
		x.Next, x.Gap = s.Began, w.From != 0
	}
	if x.Next < s.Trimmed {
		if x.Volume = s.chain().holding(x.Next); x.Volume.To != 0 {
			return x
		}
	}
	scanPositions(s.keys, batchKeys, x.Next, x.take)
	x.end(s.End)
	return x
}
