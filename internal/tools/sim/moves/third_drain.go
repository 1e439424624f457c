package moves

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// beginBehindTwoRemovals has a name's first voter begin its group beyond a cut, while two of its other edges are drained and removed.
func beginBehindTwoRemovals(s *stage.Stage) (first *sim.Machine, back func()) {
	first, edges, back := leaveFirstVoterBehind(s)
	s.Do(first, s.Put())
	for _, m := range edges[:2] {
		mustDrain(s, m)
		s.RemoveTogether(m)
	}
	s.Pass(2 * time.Second)
	return first, back
}

// bearTwice has such a name born at a regional. The first voter then tries again, in reach of its fellows alone.
func bearTwice(s *stage.Stage, toEachFellow func(*sim.Machine) (lift func())) {
	first, back := beginBehindTwoRemovals(s)
	birth, _ := minted.Parse(state.GroupOf(s.G.Group))
	var fellows []*sim.Machine
	var entry *sim.Machine
	lifts := []func(){back}
	for _, m := range s.Machines {
		if slices.Contains(state.Nodes(birth.Voters), stage.ID(m)) {
			fellows, lifts = append(fellows, m), append(lifts, toEachFellow(m))
		} else if m.Kind == member.Regional {
			entry = m
		}
	}
	s.MustWriteAt(entry, sim.ProgressWithin)
	mend := s.Isolate(fellows...)
	for _, lift := range lifts {
		lift()
	}
	if tryFirstCall(s, first) {
		s.Failf("the name has two groups")
	}
	mend()
	s.Reinstate(s.AllOf(member.Edge)...)
}

var _ = Stories.Tell(
	stage.Story{Name: "one of an unused name's edges is out, two others are removed after a drain, and the name is called", Kind: stage.Strict, Play: func(s *stage.Stage) {
		removeBesideOutage(s, 2)
		s.MustWriteAt(s.B, sim.FailOverWithin)
		s.Reinstate(s.AllOf(member.Edge)...)
	}},

	stage.Story{Name: "a name is born elsewhere, and the edge that had begun it comes back to its other first voters", Kind: stage.Strict, Play: func(s *stage.Stage) {
		bearTwice(s, func(*sim.Machine) func() { return func() {} })
	}, Catches: []string{"a second birth shares its voters with the first"}},

	stage.Story{Name: "a name is born elsewhere unknown to its first voters, and the edge that had begun it comes back to them", Kind: stage.Strict, Play: func(s *stage.Stage) {
		bearTwice(s, func(m *sim.Machine) func() { return s.Drop(stage.Anyone, m, wire.Update, wire.Prepare) })
	}, Catches: []string{"a voter that has called a name unused joins its group"}},

	stage.Story{Name: "an edge that has begun a name comes back just as the name is born elsewhere", Kind: stage.Strict, Play: func(s *stage.Stage) {
		first, back := beginBehindTwoRemovals(s)
		s.After(s.UpTo(1500*ms), back)
		for range 10 {
			s.Begin(first, s.Put())
			s.Pass(s.UpTo(400 * ms))
			s.Begin(s.B, s.Put())
		}
		s.MustWriteAt(s.B, sim.ProgressWithin)
		s.Reinstate(s.AllOf(member.Edge)...)
	}},
)
