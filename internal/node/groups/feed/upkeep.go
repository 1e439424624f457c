package feed

import (
	"encoding/binary"
	"slices"
	"time"

	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// A shard is tended in rounds. In each it hears what its owner has done, drops what it may, and gives a plan for the next (tender.go).
// It deletes a batch of its own only once a volume has committed that, and forgets a volume only once that is empty.

// report is what has come of a plan.
type report struct {
	Stored  volume // as it is with the plan's chunks; or zero
	From    uint64 // as in the plan
	Failed  bool   // to store them
	Emptied chain
}

func (r *report) Code(c *wire.Coder) {
	r.Stored.Code(c)
	wire.Uint(c, &r.From)
	wire.Flags(c, &r.Failed)
	r.Emptied.Code(c)
}

type plan struct {
	Into   volume
	From   uint64
	Chunks chunks
	Empty  chain
	More   bool // the shard has work of its own left
}

func (p *plan) Code(c *wire.Coder) {
	p.Into.Code(c)
	wire.Uint(c, &p.From)
	p.Chunks.Code(c)
	p.Empty.Code(c)
	wire.Flags(c, &p.More)
}

// spills reports whether the shard's oldest batches are to move. The rest of its room is for while a volume is out of reach.
func (e *extent) spills() bool {
	return e.Bytes > e.ownBytes && e.End-e.Trimmed > e.ownBytes/2
}

func (e *extent) needsTending(now int64) bool {
	return e.TendAt != 0 && e.TendAt <= now || e.Catalog != 0 && e.spills()
}

// grain is how much longer than Keep a batch may stay.
func (e *extent) grain() int64 { return min(max(e.Keep/16, time.Second), time.Hour).Milliseconds() }

// markTime comes before a batch is added.
func (s *shard) markTime() {
	if s.now-s.MarkedAt >= s.grain() {
		if s.LastAt != 0 {
			s.put(positionKey(markKeys, s.End), binary.AppendVarint(nil, s.LastAt), 0)
		}
		s.MarkedAt = s.now
	}
	if s.LastAt = s.now; s.TendAt == 0 {
		s.setAlarm()
	}
}

func (s *shard) setAlarm() {
	s.TendAt = s.now + s.grain()
	s.put(alarmKey, []byte{1}, s.TendAt)
}

// tooOld gives the position below which all batches are older than Keep, and forgets the marks that can't matter any more.
func (s *shard) tooOld() (position uint64) {
	by, marks := s.now-s.Keep.Milliseconds(), 0
	scanPositions(s.keys, markKeys, 0, func(below uint64, mark []byte) bool {
		if at, _ := binary.Varint(mark); at > by && below > s.oldest() {
			return false
		}
		if position != 0 {
			s.delete(positionKey(markKeys, position))
		}
		position, marks = below, marks+1
		return marks < stepBatches
	})
	if s.LastAt != 0 && s.LastAt <= by {
		return s.End
	}
	return position
}

func (s *shard) tend(r *report) *plan {
	s.passHole()
	p, ch, floor := new(plan), s.chain(), s.floor(s.tooOld())
	ch = slices.DeleteFunc(ch, func(v volume) bool { return slices.Contains(r.Emptied, v) })
	open := len(ch) > 0 && !ch[len(ch)-1].Dropped
	if open && r.Stored.To != 0 && r.From == s.Trimmed && ch[len(ch)-1].Number == r.Stored.Number {
		last := &ch[len(ch)-1]
		s.trim(r.Stored.To, int(r.Stored.To-r.From))
		last.To, last.Bytes = r.Stored.To, last.Bytes+r.Stored.To-r.From
	} else if floor > s.Trimmed {
		p.More = s.trim(floor, 0)
	}
	if floor > s.Trimmed {
		p.More = true
	} else if s.spills() {
		// A volume that is out of reach is passed over before the shard fills. An empty one may be so for a cause that all share.
		stuck := r.Failed && open && s.End-s.Trimmed > s.ownBytes*3/4 && ch.emptyOnes() < mostEmpty && !mutant.On("a shard waits for one volume")
		if !open || stuck || ch[len(ch)-1].Bytes >= s.ownBytes/2 {
			ch = append(ch, volume{Number: ch.unused(), To: s.Trimmed})
		}
		p.Into, p.From, p.Chunks = ch[len(ch)-1], s.Trimmed, s.oldestChunks()
	}
	s.Spilled, p.Empty = s.dropVolumes(ch, floor, p.Chunks != nil)
	s.put(chainKey, wire.Encode(&ch), 0)
	if s.TendAt = 0; s.Trimmed < s.End || len(ch) > 0 {
		s.setAlarm()
	}
	return p
}

// passHole is for batches from before version 8, which end by themselves.
func (s *shard) passHole() {
	first := s.End
	scanPositions(s.keys, batchKeys, s.Trimmed, func(position uint64, _ []byte) bool {
		first = position
		return false
	})
	s.Trimmed = first
}

const mostEmpty = 8

func (ch chain) emptyOnes() (count int) {
	for _, v := range ch {
		if v.Bytes == 0 && !v.Dropped {
			count++
		}
	}
	return count
}

// dropVolumes marks those below a floor. It gives the first position that the others hold, or zero if there are none, and some to empty.
// Those are the last that were dropped, so that one which is out of reach holds up no other.
func (s *shard) dropVolumes(ch chain, floor uint64, keepLast bool) (first uint64, empty chain) {
	const atOnce = 4
	for i := range ch {
		v := &ch[i]
		if v.Dropped = v.Dropped || v.To <= floor && (!keepLast || i < len(ch)-1); v.Dropped {
			empty = append(empty, *v)
		} else if first == 0 {
			first = v.To - v.Bytes
		}
	}
	return first, empty[max(len(empty)-atOnce, 0):]
}

// oldestChunks gives a step's worth. It leaves the shard a quarter of its room, since most readers read there.
func (s *shard) oldestChunks() (all chunks) {
	var p packer
	for next, batches := s.Trimmed, 0; next-s.Trimmed < stepBytes && batches < stepBatches && s.End-next > s.ownBytes/4; {
		x := &excerpt{Next: next}
		scanPositions(s.keys, batchKeys, next, func(position uint64, batch []byte) bool {
			return len(x.Batches) < stepBatches/4 && x.take(position, batch)
		})
		if len(x.Batches) == 0 {
			break
		}
		all = append(all, chunk{x.Next, p.pack(wire.Encode(x))})
		next, batches = x.Next, batches+len(x.Batches)
	}
	return all
}
