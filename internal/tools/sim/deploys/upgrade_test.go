package deploys

import (
	"math/rand/v2"
	"strings"
	"testing"

	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestAnUpgradeIsNotFinishedWithoutMostRegionals(t *testing.T) {
	stage.PlayIn(t, sim.SmallCity(city.Near, 1, 3, 4, 1), func(s *stage.Stage) {
		s.Found()
		_, next := s.Releases()
		s.ByName["r1"].Install(next)
		s.Await(sim.ProgressWithin, s.Weakness)
		if err := raiseVersion(s, "r2", "r3", "e1", "e2", "e3", "e4"); err == nil || !strings.Contains(err.Detail, "most regionals") {
			s.Failf("finishing gives %v", err)
		}
	})
}

func TestANewClusterBeginsAtItsFoundersLatestVersion(t *testing.T) {
	t.Parallel()
	p := sim.Calm(sim.SmallCity(city.Near, 1, 3, 4, 1))
	_, next := p.Releases()
	w := sim.NewWorld(p, rand.New(rand.NewPCG(1, 1)), nil)
	for _, m := range w.Machines {
		m.Versions = next
	}
	if failure := w.Try(w.Found); failure != "" {
		t.Fatal(failure)
	}
	for _, m := range w.Machines {
		if got := stage.Status(m).Version; got != next.Latest || m.Disk.Format() != got {
			t.Errorf("%s is at version %d, with a disk of format %d", m.Name, got, m.Disk.Format())
		}
	}
}
