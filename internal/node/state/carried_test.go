package state

import (
	"fmt"
	"runtime"
	"testing"
)

// afterRounds has a cut-off site renew a counter, which so many others then follow at the owner.
func afterRounds(rounds int) cutGroup {
	g := newCutGroup(addFor(1, 3000))
	g.atSite(prolong(0, 0))
	g.sweepAt(4000)
	for range rounds {
		g.atOwner(addFor(1, g.now+1))
		g.sweepAt(g.now + 2)
	}
	return g
}

func TestALatePutCostsInProportionToTheCountersThatItJoins(t *testing.T) {
	allocated := func(rounds int) uint64 {
		var before, after runtime.MemStats
		g := afterRounds(rounds)
		runtime.ReadMemStats(&before)
		g.push(g.site)
		runtime.ReadMemStats(&after)
		g.mustShow(t, fmt.Sprint(rounds, " until 90000"))
		return after.TotalAlloc - before.TotalAlloc
	}
	if few, many := allocated(150), allocated(600); many > 6*few {
		t.Errorf("the merge allocates %d bytes, and %d for four times the counters", few, many)
	}
}

func TestAPutTakesWhatItHasSeenOfManyJoinedCounters(t *testing.T) {
	g := afterRounds(50)
	g.converge(g.site)
	g.atOwner(addTo(100, 90_000))
	g.renew(g.site)
	g.atSite(prolong(7, 0))
	g.atOwner(addTo(1000, 90_000))
	g.converge(g.site)
	g.mustShow(t, "1007 until 90000")
}
