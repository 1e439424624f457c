package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/knownbug"
	"tagalong/internal/member"
	"tagalong/internal/tools/city"
)

// mintAmong mints a name at e1, in a metro of some edges, and goes on from there.
func mintAmong(t *testing.T, edges int, play func(*stage)) {
	t.Helper()
	w := newWorld(calm(smallCity(city.Near, 1, 3, edges, 1)), rand.New(rand.NewPCG(1, 1)), nil)
	failure := w.try(func() {
		w.found()
		s := &stage{world: w, g: w.addGroup("kv", call.Strict)}
		s.spare(s.byName["e1"])
		s.pass(time.Second)
		play(s)
	})
	if failure != "" {
		t.Fatal(failure)
	}
}

func TestAListIsWholeBesideAnyTwoEdgesOfFourThatAreOut(t *testing.T) {
	t.Parallel()
	for _, out := range [][2]string{{"e1", "e2"}, {"e1", "e3"}, {"e1", "e4"}, {"e2", "e3"}, {"e2", "e4"}, {"e3", "e4"}} {
		mintAmong(t, 4, func(s *stage) {
			s.isolate(s.byName[out[0]], s.byName[out[1]])
			if _, err := s.list(s.byName["r1"]); err != nil {
				s.failf("%v", err)
			}
		})
	}
}

func TestAListIsWholeBesideAMetrosOnlyTwoEdgesThatAreOut(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, "list-partial-beside-most-first-seats", func() (broken error) {
		mintAmong(t, 2, func(s *stage) {
			s.isolate(s.byName["e1"], s.byName["e2"])
			if _, err := s.list(s.byName["r1"]); err != nil {
				broken = err
			}
		})
		return broken
	})
}

func TestAMintedGroupIsServedWhileItsMetrosEdgesAreCutOff(t *testing.T) {
	t.Parallel()
	for edges := 2; edges <= 4; edges++ {
		mintAmong(t, edges, func(s *stage) {
			s.isolate(slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.Kind == member.Regional })...)
			s.mustWriteAt(s.byName["e1"], progressWithin)
		})
	}
}

func TestAListIsWholeBesideMostOfAnUnusedNamesVotersThatAreOut(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
