package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/city"
)

func TestAListIsWholeBesideAnyTwoEdgesThatAreOut(t *testing.T) {
	w := newWorld(calm(smallCity(city.Near, 1, 3, 2, 1)), rand.New(rand.NewPCG(1, 1)), nil)
	failure := w.try(func() {
		w.found()
		s := &stage{world: w, g: w.addGroup("kv", call.Strict)}
		s.mint(s.byName["e1"], "kv")
		s.pass(time.Second)
		s.isolate(s.byName["e1"], s.byName["e2"])
		if _, err := s.list(s.byName["r1"]); err != nil {
			s.failf("%v", err)
		}
	})
	if failure != "" {
		t.Fatal(failure)
	}
}

func TestAListIsWholeBesideMostOfAnUnusedNamesSeatsThatAreOut(t *testing.T) {
	showsAt(t, strict, "list-partial-beside-most-first-seats", func(s *stage) error {
		s.mint(s.c, "kv")
		s.pass(time.Second)
		s.isolate(s.owner, s.a, s.c, s.d)
		if _, err := s.list(s.b); err != nil {
			return err
		}
		return nil
	})
}

func TestALevelChangesBesideAnEdgeThatIsOut(t *testing.T) {
	showsAt(t, strict, "level-change-waits-for-every-first-seat", func(s *stage) error {
		s.demand("deploy", deployFickle(call.Causal))
		s.mint(s.c, "fickle")
		s.pass(time.Second)
		s.isolate(s.c)
		if err := s.command(s.b, deployFickle(call.Strict)); err != nil {
			return err
		}
		return nil
	})
}
