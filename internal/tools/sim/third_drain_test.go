package sim

import (
	"errors"
	"strings"
	"testing"

	"tagalong/internal/member"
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

func TestAnUnusedNameIsBornAfterTwoCleanRemovalsBesideAnOutage(t *testing.T) {
	t.Parallel()
	mustShow(t, "clean-removes-block-unused-name", "can't be born where it was minted for", story{kind: strict, play: func(s *stage) {
		s.removeBesideOutage(2)
		s.mustWriteAt(s.b, failOverWithin)
		s.reinstate(s.allOf(member.Edge)...)
	}})
}
