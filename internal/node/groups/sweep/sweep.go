// Package sweep passes over a node's voters, a slice at a time, for work on idle groups. No index by peer is kept:
// it would cost every move several writes on every voter. A lost disk has its fellow voters search their voters, and that is done beside their turns.
package sweep

import (
	"tagalong/internal/node/core"
	"tagalong/internal/node/groups/parts"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
)

const (
	votersPerSlice = 256
	foundPerSlice  = 256
	// FewAtOnce suits a pass that is in no hurry.
	FewAtOnce = 16
)

// Pass is one pass over the node's voters.
type Pass struct {
	Pick   func(state.Group, *core.Voter) bool
	Start  func(r *core.Replica, done func())
	AtOnce int
	End    func() // may be nil
	// Sieve, if set, gives a test for core.Search that all voters worth picking pass.
	Sieve func() func(*core.Voter) bool
	Below state.Group // if set, the pass may end there

	queue              []state.Group
	cursor             state.Group
	scanned, searching bool
	stepping, ended    bool
	running            int
}

// Among has a pass that has yet to begin start with each of these voters, and look for no others.
func (w *Pass) Among(names []state.Group) { w.queue, w.scanned = names, true }

func (w *Pass) mayScan() bool { return !w.scanned && !w.searching && len(w.queue) < w.AtOnce }

func (w *Pass) done() bool { return w.scanned && len(w.queue) == 0 && w.running == 0 }

// Sweeper runs a node's passes side by side.
type Sweeper struct {
	*parts.Node
	passes []*Pass
}

// Begin adds a pass.
func (s *Sweeper) Begin(w *Pass) { s.passes = append(s.passes, w) }

// Sweep goes on, as a chore, with each pass that can.
func (s *Sweeper) Sweep() {
	turn.Visit(&s.passes, func(w *Pass) bool {
		if !w.stepping && !w.ended && s.canStep(w) {
			w.stepping = true
			s.AddChore("", func() bool { return s.step(w) })
		}
		return !w.ended
	})
}

func (s *Sweeper) canStep(w *Pass) bool { return w.mayScan() || s.mayStart(w) || w.done() }

func (s *Sweeper) mayStart(w *Pass) bool {
	return len(w.queue) > 0 && w.running < s.Throttled(w.AtOnce) && s.Table.Changes() < parts.MaxChanges/2
}

func (s *Sweeper) step(w *Pass) (more bool) {
	switch {
	case w.mayScan():
		s.scanSlice(w)
	case s.mayStart(w):
		if r := s.Table.Get(turn.Shift(&w.queue)); r != nil {
			w.running++
			w.Start(r, func() { w.running-- })
		}
	case w.done():
		if w.ended = true; w.End != nil {
			w.End()
		}
	}
	w.stepping = !w.ended && s.canStep(w)
	return w.stepping
}

func (s *Sweeper) scanSlice(w *Pass) {
	offer := func(name state.Group, voter *core.Voter) {
		if w.Pick(name, voter) {
			w.queue = append(w.queue, name)
		}
	}
	advance := func(next state.Group) { w.cursor, w.scanned = next, next == "" || w.Below != "" && next >= w.Below }
	if w.Sieve == nil {
		advance(s.Table.Scan(w.cursor, s.Part(votersPerSlice), offer))
		return
	}
	w.searching = true
	s.Table.Search(w.cursor, foundPerSlice, w.Sieve(), func(found []core.Found, next state.Group) {
		for _, f := range found {
			if f.Voter != nil {
				offer(f.Name, f.Voter)
			} else {
				s.Table.Peek(f.Name, func(voter *core.Voter) { offer(f.Name, voter) })
			}
		}
		w.searching = false
		advance(next)
	})
}
