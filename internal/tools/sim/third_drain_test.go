package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

func TestAThirdDrainEndsBesideAnOutage(t *testing.T) {
	t.Parallel()
	showsAt(t, strict, "remove-waits-for-dead-edge", func(s *stage) error {
		for _, m := range s.removeBesideOutage(2) {
			if m.Kind != member.Edge {
				continue
			}
			if s.drain(m, repairWithin) {
				s.setStanding(member.Active, m)
				continue
			}
			awaited := m.status().DrainAwaits
			if !strings.Contains(awaited, "roll call") {
				s.failf("the drain of %s has another reason not to end: %+v", m.Name, m.status())
			}
			return errors.New(awaited)
		}
		return nil
	})
}

// beginBehindTwoRemovals has a name's first voter begin its group beyond a cut, while two of its other edges are drained and removed.
func (s *stage) beginBehindTwoRemovals() (first *machine, back func()) {
	first, edges, back := s.leaveFirstVoterBehind()
	s.do(first, s.put())
	for _, m := range edges[:2] {
		s.mustDrain(m)
		s.removeTogether(m)
	}
	s.pass(2 * time.Second)
	return first, back
}

// bearTwice has such a name born at a regional. The first voter then tries again, in reach of its fellows alone.
func (s *stage) bearTwice(toEachFellow func(*machine) (lift func())) {
	first, back := s.beginBehindTwoRemovals()
	birth, _ := minted.Parse(state.GroupOf(s.g.Group))
	var fellows []*machine
	var entry *machine
	lifts := []func(){back}
	for _, m := range s.machines {
		if slices.Contains(state.Nodes(birth.Voters), m.id()) {
			fellows, lifts = append(fellows, m), append(lifts, toEachFellow(m))
		} else if m.Kind == member.Regional {
			entry = m
		}
	}
	s.mustWriteAt(entry, progressWithin)
	mend := s.isolate(fellows...)
	for _, lift := range lifts {
		lift()
	}
	if s.tryFirstCall(first) {
		s.failf("the name has two groups")
	}
	mend()
	s.reinstate(s.allOf(member.Edge)...)
}

var _ = movesStories.tell(
	story{"one of an unused name's edges is out, two others are removed after a drain, and the name is called", strict, func(s *stage) {
		s.removeBesideOutage(2)
		s.mustWriteAt(s.b, failOverWithin)
		s.reinstate(s.allOf(member.Edge)...)
	}, nil},

	story{"a name is born elsewhere, and the edge that had begun it comes back to its other first voters", strict, func(s *stage) {
		s.bearTwice(func(*machine) func() { return func() {} })
	}, []string{"a second birth shares its voters with the first"}},

	story{"a name is born elsewhere unknown to its first voters, and the edge that had begun it comes back to them", strict, func(s *stage) {
		s.bearTwice(func(m *machine) func() { return s.drop(anyone, m, wire.Update, wire.Prepare) })
	}, []string{"a voter that has called a name unused joins its group"}},

	story{"an edge that has begun a name comes back just as the name is born elsewhere", strict, func(s *stage) {
		first, back := s.beginBehindTwoRemovals()
		s.after(s.upTo(1500*ms), back)
		for range 10 {
			s.begin(first, s.put())
			s.pass(s.upTo(400 * ms))
			s.begin(s.b, s.put())
		}
		s.mustWriteAt(s.b, progressWithin)
		s.reinstate(s.allOf(member.Edge)...)
	}, nil},
)
