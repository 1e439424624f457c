package sim

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/node/placement"
	"tagalong/internal/tools/city"
)

func TestAReadInBulkDrawsNoGroup(t *testing.T) {
	t.Parallel()
	for _, bulk := range []bool{false, true} {
		p := calm(smallCity(city.Far, 2, 3, 4, 1))
		p.policy = placement.Follow
		w := newWorld(p, rand.New(rand.NewPCG(1, 1)), nil)
		s, home := &stage{world: w}, w.byName["e1"]
		afar := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m.Metro != home.Metro })]
		failure := w.try(func() {
			w.found()
			s.pass(6000 * ms)
			s.g = w.addGroup("kv", call.Strict)
			w.newClient(home).must(s.put(), home, progressWithin)
			for range 20 {
				s.pass(1000 * ms)
				w.callAt(afar, call.Request{Group: s.g.Group, Method: "dump", Argument: []byte("{}"), Bulk: bulk})
			}
			if info, _ := w.inspect(home, s.g); (info.Moves == 0) != bulk {
				w.failf("in bulk: %v; moves: %v", bulk, info.RecentMoves)
			}
		})
		if failure != "" {
			t.Error(failure)
		}
	}
}
