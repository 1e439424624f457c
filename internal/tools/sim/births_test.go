package sim

import (
	"math/rand/v2"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/tools/city"
)

// The root is founded in one metro, whose regionals are the first to join.
func TestBirthsOutlastTheFoundersMetro(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= *takes; seed++ {
		w := newWorld(calm(smallCity(city.Near, 3, 9, 3, 1)), rand.New(rand.NewPCG(seed, 1)), nil)
		s := &stage{world: w}
		var home, away []*machine
		for _, m := range w.machines {
			if m.Metro == w.machines[0].Metro {
				home = append(home, m)
			} else {
				away = append(away, m)
			}
		}
		failure := w.try(func() {
			late := s.isolate(away...)
			w.after(3000*ms, late)
			w.found()
			w.addGroup("kv", call.Strict) // which deploys the function
			s.pass(6000 * ms)
			s.isolate(home...)
			for range 5 {
				s.g = w.addGroup("kv", call.Strict)
				s.stranger().must(s.put(), away[len(away)-1], progressWithin)
			}
		})
		if failure != "" {
			t.Fatalf("take %d: %s", seed, failure)
		}
	}
}

func TestABirthGoesStraightToItsFirstVoter(t *testing.T) {
	t.Parallel()
	w := newWorld(calm(smallCity(city.Far, 3, 3, 9, 1)), rand.New(rand.NewPCG(1, 1)), nil)
	s := &stage{world: w}
	failure := w.try(func() {
		w.found()
		s.pass(6000 * ms)
		for range 200 {
			s.g = w.addGroup("kv", call.Strict)
			reply := outcome(w, func(then func(call.Reply)) { s.stranger().attempt(s.put(), w.byName["e1"], progressWithin, then) })
			if reply.Err != nil || reply.Path&call.Rerouted != 0 {
				w.failf("%s was born by way of another voter: %+v", s.g, reply)
			}
		}
	})
	if failure != "" {
		t.Fatal(failure)
	}
}
