package core

import (
	"slices"
	"time"

	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// The tail is the steps of an owner that some link has yet to take, in memory only.
const (
	tailBytes    = 4 << 20
	maxTailBytes = 16 << 20 // for a group whose snapshot would take far longer; it must fit a frame
)

type tail struct {
	steps []step
	size  int
	first [1]step // most have no more
}

// step is the changes between two bases.
type step struct {
	From, To state.Position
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

func stepFrom(steps []step, base state.Position) int {
	for i := len(steps) - 1; i >= 0; i-- {
		if steps[i].From == base || mutant.On("delta ignores the ballot") && steps[i].From.Seq == base.Seq {
			return i
		}
	}
	return -1
}

// stepsBetween gives the steps from one base to another, if the tail has them.
func (r *Replica) stepsBetween(from, to state.Position) ([]step, bool) {
	if from == to {
		return nil, true
	}
	if r.lead.tail == nil {
		return nil, false
	}
	steps := r.lead.tail.steps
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
	if r.lead.tail == nil {
		r.lead.tail = new(tail)
		r.lead.tail.steps = r.lead.tail.first[:0]
	}
	if r.lead.tail.steps = append(r.lead.tail.steps, s); cap(r.lead.tail.steps) > len(r.lead.tail.first) {
		r.lead.tail.first[0].Changes = nil
	}
	r.lead.tail.size += s.size()
	r.table.bytes.Add(s.size())
	r.table.inTails.Add(s.size())
	r.atNextTick()
}

func (r *Replica) dropTail() {
	if r.lead != nil && r.lead.tail != nil {
		r.trimTail(len(r.lead.tail.steps))
	}
}

func (r *Replica) trimTail(n int) {
	for i := range n {
		size := r.lead.tail.steps[i].size()
		r.lead.tail.size -= size
		r.table.bytes.Add(-size)
		r.table.inTails.Add(-size)
	}
	if r.lead.tail.steps = slices.Delete(r.lead.tail.steps, 0, n); len(r.lead.tail.steps) == 0 {
		r.lead.tail = nil
	}
}

// ageTail drops the committed steps that no link needs, or that there is no room for.
func (r *Replica) ageTail() {
	l := r.lead
	if l == nil || l.tail == nil {
		return
	}
	steps, everywhere := l.tail.steps, l.heldEverywhere(r.table.Now())
	n, size, limit := 0, l.tail.size, r.tailLimit()
	for ; n < len(steps) && steps[n].To.Seq <= l.committed.Position.Seq && (size > limit || steps[n].To.Seq <= everywhere); n++ {
		size -= steps[n].size()
	}
	r.trimTail(n)
}

func (t *Table) tailBytes() int64 { return int64(t.inTails.Total()) }

// tailLimit is the most that a tail may keep of what has committed.
//
// Tails outrank idle groups, since a full node is always at its budget and a lost step costs each copy a snapshot.
// But they leave half the budget to the groups, which a flood of large writes would otherwise evict.
func (r *Replica) tailLimit() int {
	t, share := r.table, r.table.budget/2
	if !r.large() {
		share = t.budget / 3 // what thousands keep for a silent voter mustn't crowd out those whose snapshots cost most
	}
	room := share - t.tailBytes() + int64(r.lead.tail.size)
	return int(min(room, max(tailBytes, min(r.Header.SnapshotBytes()/4, t.budget/8, maxTailBytes))))
}
