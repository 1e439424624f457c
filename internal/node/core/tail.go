package core

import (
	"slices"
	"time"

	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// The tail is a replica's latest steps, in memory only. One who lacks a step that has left it gets a snapshot.
const (
	tailBytes    = 4 << 20
	maxTailBytes = 16 << 20        // for a group whose snapshot would take far longer; it must fit a frame
	tailAge      = 6 * time.Second // outlasts a site's renewal, so that a new owner can feed it
)

type tail struct {
	steps []step
	size  int
	first [1]step // most have no more
}

// step is the changes between two bases.
type step struct {
	From, To state.Stamp
	Changes  state.Batch

	at time.Duration
}

// size is about how much memory the step takes.
func (s *step) size() int { return 128 + len(s.Changes) }

const leastStepBytes = 5

func (s *step) codeUnder(c *wire.Coder, named *state.Ballot) {
	s.From.CodeUnder(c, named)
	s.To.CodeUnder(c, named)
	s.Changes.Code(c)
}

func stepFrom(steps []step, base state.Stamp) int {
	for i := len(steps) - 1; i >= 0; i-- {
		if steps[i].From == base || mutant.On("delta ignores the ballot") && steps[i].From.Seq == base.Seq {
			return i
		}
	}
	return -1
}

// stepsBetween gives the steps from one base to another, if the tail has them.
func (r *Replica) stepsBetween(from, to state.Stamp) ([]step, bool) {
	if from == to {
		return nil, true
	}
	if r.tail == nil {
		return nil, false
	}
	steps := r.tail.steps
	if first := stepFrom(steps, from); first >= 0 {
		for last := first; last < len(steps); last++ {
			if steps[last].To == to {
				return steps[first : last+1], true
			}
		}
	}
	return nil, false
}

// large reports whether a snapshot would take several round trips.
func (r *Replica) large() bool { return r.Header.SnapshotBytes() > pieceBytes }

func (r *Replica) extendTail(s step) {
	s.at = r.table.Now()
	if r.tail == nil {
		r.tail = new(tail)
		r.tail.steps = r.tail.first[:0]
	}
	if r.tail.steps = append(r.tail.steps, s); cap(r.tail.steps) > len(r.tail.first) {
		r.tail.first[0].Changes = nil
	}
	r.tail.size += s.size()
	r.table.bytes += int64(s.size())
	r.table.inTails += int64(s.size())
	r.atNextTick()
}

// renewTail keeps a deposed owner's uncommitted steps for a patch, however long it has been cut off.
func (r *Replica) renewTail() {
	for i := 0; r.tail != nil && i < len(r.tail.steps); i++ {
		if s := &r.tail.steps[i]; s.To.Seq > r.lead.committed.Stamp.Seq {
			s.at = r.table.Now()
		}
	}
}

func (r *Replica) dropTail() {
	if r.tail != nil {
		r.trimTail(len(r.tail.steps))
	}
}

func (r *Replica) trimTail(n int) {
	for i := range n {
		size := r.tail.steps[i].size()
		r.tail.size -= size
		r.table.bytes -= int64(size)
		r.table.inTails -= int64(size)
	}
	if r.tail.steps = slices.Delete(r.tail.steps, 0, n); len(r.tail.steps) == 0 {
		r.tail = nil
	}
}

// ageTail drops the steps that nobody needs, and reports whether more will be, in time.
func (r *Replica) ageTail() (more bool) {
	if r.tail == nil {
		return false
	}
	committed, everywhere, keep := r.Header.Stamp.Seq, r.Header.Stamp.Seq, tailAge
	if l := r.lead; l != nil {
		committed, everywhere = l.committed.Stamp.Seq, l.heldEverywhere(r.table.Now())
		if !r.large() {
			keep = 0
		}
	}
	n, size, limit, now := 0, r.tail.size, r.tailLimit(), r.table.Now()
	for ; n < len(r.tail.steps) && r.tail.steps[n].To.Seq <= committed; n++ {
		s := &r.tail.steps[n]
		if size <= limit && (s.To.Seq > everywhere || now-s.at < keep) {
			more = s.To.Seq <= everywhere
			break
		}
		size -= s.size()
	}
	r.trimTail(n)
	return more
}

// tailLimit is the most that a tail may keep of what has committed.
//
// Tails outrank idle groups, since a full node is always at its budget and a lost step costs each copy a snapshot.
// But they leave half the budget to the groups, which a flood of large writes would otherwise evict.
func (r *Replica) tailLimit() int {
	t, share := r.table, r.table.budget/2
	if !r.large() {
		share = t.budget / 3 // what thousands keep for a silent seat mustn't crowd out those whose snapshots cost most
	}
	room := share - t.inTails + int64(r.tail.size)
	return int(min(room, max(tailBytes, min(r.Header.SnapshotBytes()/4, t.budget/8, maxTailBytes))))
}
