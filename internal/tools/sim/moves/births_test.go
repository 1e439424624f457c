package moves

import (
	"math/rand/v2"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// The root is founded in one metro, whose regionals are the first to join.
func TestBirthsOutlastTheFoundersMetro(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= *stage.Takes; seed++ {
		w := sim.NewWorld(sim.Calm(sim.SmallCity(city.Near, 3, 9, 3, 1)), rand.New(rand.NewPCG(seed, 1)), nil)
		s := &stage.Stage{World: w}
		var home, away []*sim.Machine
		for _, m := range w.Machines {
			if m.Metro == w.Machines[0].Metro {
				home = append(home, m)
			} else {
				away = append(away, m)
			}
		}
		failure := w.Try(func() {
			late := s.Isolate(away...)
			w.After(3000*ms, late)
			w.Found()
			w.AddGroup("kv", call.Strict) // which deploys the function
			s.Pass(6000 * ms)
			s.Isolate(home...)
			for range 5 {
				s.G = w.AddGroup("kv", call.Strict)
				s.Stranger().Must(s.Put(), away[len(away)-1], sim.ProgressWithin)
			}
		})
		if failure != "" {
			t.Fatalf("take %d: %s", seed, failure)
		}
	}
}

func TestABirthGoesStraightToItsFirstVoter(t *testing.T) {
	t.Parallel()
	w := sim.NewWorld(sim.Calm(sim.SmallCity(city.Far, 3, 3, 9, 1)), rand.New(rand.NewPCG(1, 1)), nil)
	s := &stage.Stage{World: w}
	failure := w.Try(func() {
		w.Found()
		s.Pass(6000 * ms)
		for range 200 {
			s.G = w.AddGroup("kv", call.Strict)
			reply := sim.Outcome(w, func(then func(call.Reply)) { s.Stranger().Attempt(s.Put(), w.ByName["e1"], sim.ProgressWithin, then) })
			if reply.Err != nil || reply.Path&call.Rerouted != 0 {
				w.Failf("%s was born by way of another voter: %+v", s.G, reply)
			}
		}
	})
	if failure != "" {
		t.Fatal(failure)
	}
}
