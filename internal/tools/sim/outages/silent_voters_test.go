package outages

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/knownbug"
	"tagalong/internal/member"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// mintAmong mints a name at e1, in a metro of some edges, and goes on from there.
func mintAmong(t *testing.T, edges int, play func(*stage.Stage)) {
	t.Helper()
	w := sim.NewWorld(sim.Calm(sim.SmallCity(city.Near, 1, 3, edges, 1)), rand.New(rand.NewPCG(1, 1)), nil)
	failure := w.Try(func() {
		w.Found()
		s := &stage.Stage{World: w, G: w.AddGroup("kv", call.Strict)}
		s.Spare(s.ByName["e1"])
		s.Pass(time.Second)
		play(s)
	})
	if failure != "" {
		t.Fatal(failure)
	}
}

func TestAListIsWholeBesideAnyTwoEdgesOfFourThatAreOut(t *testing.T) {
	t.Parallel()
	for _, out := range [][2]string{{"e1", "e2"}, {"e1", "e3"}, {"e1", "e4"}, {"e2", "e3"}, {"e2", "e4"}, {"e3", "e4"}} {
		mintAmong(t, 4, func(s *stage.Stage) {
			s.Isolate(s.ByName[out[0]], s.ByName[out[1]])
			if _, err := s.List(s.ByName["r1"]); err != nil {
				s.Failf("%v", err)
			}
		})
	}
}

func TestAListIsWholeBesideAMetrosOnlyTwoEdgesThatAreOut(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, "list-partial-beside-most-first-seats", func() (broken error) {
		mintAmong(t, 2, func(s *stage.Stage) {
			s.Isolate(s.ByName["e1"], s.ByName["e2"])
			if _, err := s.List(s.ByName["r1"]); err != nil {
				broken = err
			}
		})
		return broken
	})
}

func TestAMintedGroupIsServedWhileItsMetrosEdgesAreCutOff(t *testing.T) {
	t.Parallel()
	for edges := 2; edges <= 4; edges++ {
		mintAmong(t, edges, func(s *stage.Stage) {
			s.Isolate(slices.DeleteFunc(slices.Clone(s.Machines), func(m *sim.Machine) bool { return m.Kind == member.Regional })...)
			s.MustWriteAt(s.ByName["e1"], sim.ProgressWithin)
		})
	}
}

func TestAListIsWholeBesideMostOfAnUnusedNamesVotersThatAreOut(t *testing.T) {
	t.Parallel()
	stage.ShowsAt(t, stage.Strict, "list-partial-beside-most-first-seats", func(s *stage.Stage) error {
		s.Mint(s.C, "kv")
		s.Pass(time.Second)
		s.Isolate(s.Owner, s.A, s.C, s.D)
		if _, err := s.List(s.B); err != nil {
			return err
		}
		return nil
	})
}

func TestALevelChangesBesideAnEdgeThatIsOut(t *testing.T) {
	t.Parallel()
	stage.ShowsAt(t, stage.Strict, "level-change-waits-for-every-first-seat", func(s *stage.Stage) error {
		s.Demand("deploy", stage.DeployFickle(call.Causal))
		s.Mint(s.C, "fickle")
		s.Pass(time.Second)
		s.Isolate(s.C)
		if err := s.Command(s.B, stage.DeployFickle(call.Strict)); err != nil {
			return err
		}
		return nil
	})
}

func TestALevelChangesThoughSomeFirstVoterIsAlwaysOut(t *testing.T) {
	stage.PlayOnce(t, stage.Strict, func(s *stage.Stage) {
		s.Demand("deploy", stage.DeployFickle(call.Causal))
		s.Mint(s.C, "fickle")
		s.Pass(time.Second)
		back := s.Isolate(s.C)
		s.After(5*time.Second, func() { s.Isolate(s.D); back() })
		s.MustWork(s.Command(s.B, stage.DeployFickle(call.Strict)))
	})
}
