package outages

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestAStoppingRegionalHandsOverItsShards(t *testing.T) {
	t.Parallel()
	w := stage.NewTown(6, 1)
	failure := w.Try(func() {
		w.Open()
		edge := w.Machines[len(w.Machines)-1]
		w.Populate(edge, 200)
		w.CallEach(w.Unborn(50), edge, "add", time.Second) // a node at rest just stops
		regionals := slices.DeleteFunc(slices.Clone(w.Machines), func(m *sim.Machine) bool { return m.Kind != member.Regional })
		owned := stage.Status(regionals[0]).Owned
		others := func() int64 { return stage.Status(regionals[1]).Owned + stage.Status(regionals[2]).Owned }
		before := others()
		sim.Outcome(w.World, func(done func(bool)) { regionals[0].Stop(func() { done(true) }) })
		if owned < 20 || others() != before+owned {
			w.Failf("of its %d groups, the others have %d", owned, others()-before)
		}
	})
	if failure != "" {
		t.Fatal(failure)
	}
}

func TestARestartedEdgeIsSentNoCallUntilItsFunctionsAreLoaded(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) { // which draws the time to load
		w := stage.NewTown(12, 1+seed)
		failure := w.Try(func() {
			w.Open()
			cell := w.Machines[len(w.Machines)-1]
			players, standby := w.Populate(cell, 200), w.Standby(cell)
			sim.Outcome(w.World, func(done func(bool)) { cell.Stop(func() { done(true) }) })
			w.Pass(100 * ms)
			w.LoadTime = time.Hour
			cell.Start()
			if slowest := slices.Max(w.CallEach(players, standby, "add", 2*time.Second)); slowest > 30*ms {
				w.Failf("a call took %v", slowest)
			}
			if w.Pass(2 * time.Second); len(stage.Status(standby).Down) > 0 {
				w.Failf("it is still taken to be down")
			}
		})
		if failure != "" {
			t.Error(failure)
		}
	}
}
