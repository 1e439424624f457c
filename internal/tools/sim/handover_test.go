package sim

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/member"
)

func TestAStoppingRegionalHandsOverItsShards(t *testing.T) {
	t.Parallel()
	w := newTown(6, 1)
	failure := w.try(func() {
		w.open()
		edge := w.machines[len(w.machines)-1]
		w.populate(edge, 200)
		w.callEach(w.unborn(50), edge, "add", time.Second) // a node at rest just stops
		regionals := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.Kind != member.Regional })
		owned := regionals[0].status().Owned
		others := func() int64 { return regionals[1].status().Owned + regionals[2].status().Owned }
		before := others()
		outcome(w.world, func(done func(bool)) { regionals[0].stop(func() { done(true) }) })
		if owned < 20 || others() != before+owned {
			w.failf("of its %d groups, the others have %d", owned, others()-before)
		}
	})
	if failure != "" {
		t.Fatal(failure)
	}
}

func TestARestartedEdgeIsSentNoCallUntilItsFunctionsAreLoaded(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) { // which draws the time to load
		w := newTown(12, 1+seed)
		failure := w.try(func() {
			w.open()
			cell := w.machines[len(w.machines)-1]
			players, standby := w.populate(cell, 200), w.standby(cell)
			outcome(w.world, func(done func(bool)) { cell.stop(func() { done(true) }) })
			w.pass(100 * ms)
			w.loadTime = time.Hour
			cell.start()
			if slowest := slices.Max(w.callEach(players, standby, "add", 2*time.Second)); slowest > 30*ms {
				w.failf("a call took %v", slowest)
			}
			if w.pass(2 * time.Second); len(standby.status().Down) > 0 {
				w.failf("it is still taken to be down")
			}
		})
		if failure != "" {
			t.Error(failure)
		}
	}
}
