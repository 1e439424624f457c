package moves

import (
	"math/rand/v2"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// Every edge mints for two functions, again and again, while one after another is out. -v prints the counts.
func TestTheRootKeepsFewBirthplaces(t *testing.T) {
	t.Parallel()
	const edges, eras, outages = 24, 3, 24
	s := &stage.Stage{World: sim.NewWorld(sim.Calm(sim.SmallCity(city.Far, 1, 3, edges, 1)), rand.New(rand.NewPCG(1, 1)), nil)}
	failure := s.Try(func() {
		s.Found()
		s.AddGroup("kv", call.Strict)
		s.AddGroup("inventory", call.Strict)
		for era := range eras {
			for range outages {
				out := sim.Pick(s.Rand, s.Machines[3:]...)
				wake := out.Pause()
				s.Pass(time.Second)
				for _, m := range s.Machines[3:] {
					if m != out {
						s.Mint(m, sim.Pick(s.Rand, "kv", "inventory"))
					}
				}
				wake()
			}
			if t.Logf("era %d: %d birthplaces", era, birthplaces(s.World)); birthplaces(s.World) > min(era+1, 2)*5*edges {
				s.Failf("the root has %d birthplaces", birthplaces(s.World))
			}
			s.Sleep(61 * time.Minute)
			s.Pass(5 * time.Second)
		}
	})
	if failure != "" {
		t.Fatal(failure)
	}
}

func TestAPlayerMintsOnlyNamesThatItCouldCall(t *testing.T) {
	t.Parallel()
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		s.OpenTo(function.OwnPlayer)
		for prefix, may := range map[string]bool{"ann": false, "ann~": false, "bob/": false, "ann~/": true, "ann~/bag/": true} {
			err := s.Command(s.C, func(n *node.Node, done func(*call.Error)) {
				n.Mint("kv", prefix, 1, call.Caller{Kind: call.Player, ID: "ann~"}, func(_ []string, err *call.Error) { done(err) })
			})
			if may != (err == nil) {
				s.Failf("the prefix %q got %v", prefix, err)
			}
		}
	})
}
