package sim

import (
	"errors"
	"slices"
	"testing"
	"time"
)

// removeBesideOutage cuts off one of an unused name's edges, and cleanly removes others. It gives the machines that are left.
func (s *stage) removeBesideOutage(count int) []*machine {
	edges := s.edgesOf(s.spare(s.c))
	s.pass(time.Second)
	s.isolate(edges[0])
	s.pass(2 * time.Second)
	for _, m := range edges[1 : 1+count] {
		s.mustDrain(m)
		s.removeTogether(m)
	}
	s.pass(5 * time.Second)
	return slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return slices.Contains(edges[:1+count], m) })
}

func TestACleanRemovalBesideAnOutageLeavesNoNodeUnderStrength(t *testing.T) {
	showsAt(t, strict, "clean-remove-beside-outage-leaves-under-strength", func(s *stage) error {
		left := s.removeBesideOutage(1)
		weak := func(m *machine) bool { return m.status().UnderStrength > 0 }
		if !s.within(repairWithin, func() bool { return !slices.ContainsFunc(left, weak) }) {
			return errors.New("a node stays under strength")
		}
		return nil
	})
}

func TestAListIsWholeAfterTwoCleanRemovalsBesideAnOutage(t *testing.T) {
	showsAt(t, strict, "clean-removes-spoil-lists-beside-one-outage", func(s *stage) error {
		s.removeBesideOutage(2)
		if _, err := s.list(s.b); err != nil {
			return err
		}
		return nil
	})
}
