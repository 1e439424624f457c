package moves

import (
	"errors"
	"strings"
	"testing"

	"tagalong/internal/member"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestAThirdDrainEndsBesideAnOutage(t *testing.T) {
	t.Parallel()
	stage.ShowsAt(t, stage.Strict, "remove-waits-for-dead-edge", func(s *stage.Stage) error {
		for _, m := range removeBesideOutage(s, 2) {
			if m.Kind != member.Edge {
				continue
			}
			if s.Drain(m, sim.RepairWithin) {
				s.SetStanding(member.Active, m)
				continue
			}
			awaited := stage.Status(m).DrainAwaits
			if !strings.Contains(awaited, "roll call") {
				s.Failf("the drain of %s has another reason not to end: %+v", m.Name, stage.Status(m))
			}
			return errors.New(awaited)
		}
		return nil
	})
}
