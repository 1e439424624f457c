package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/node/placement"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestAReadInBulkDrawsNoGroup(t *testing.T) {
	t.Parallel()
	for _, bulk := range []bool{false, true} {
		p := sim.Calm(sim.SmallCity(city.Far, 2, 3, 4, 1))
		p.Policy = placement.Follow
		w := sim.NewWorld(p, rand.New(rand.NewPCG(1, 1)), nil)
		s, home := &stage.Stage{World: w}, w.ByName["e1"]
		afar := w.Machines[slices.IndexFunc(w.Machines, func(m *sim.Machine) bool { return m.Metro != home.Metro })]
		failure := w.Try(func() {
			w.Found()
			s.Pass(6000 * ms)
			s.G = w.AddGroup("kv", call.Strict)
			w.NewClient(home).Must(s.Put(), home, sim.ProgressWithin)
			for range 20 {
				s.Pass(1000 * ms)
				w.CallAt(afar, call.Request{Group: s.G.Group, Method: "dump", Argument: []byte("{}"), Bulk: bulk})
			}
			if info, _ := w.Inspect(home, s.G); (info.Moves == 0) != bulk {
				w.Failf("in bulk: %v; moves: %v", bulk, info.RecentMoves)
			}
		})
		if failure != "" {
			t.Error(failure)
		}
	}
}
