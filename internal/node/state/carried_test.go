package state

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"tagalong/internal/function"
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

// A renewal that is skipped hides its site's adds from the next, which must then leave them.
func TestAnAddThatASkippedRenewalHidIsCarriedOver(t *testing.T) {
	for _, nextEnd := range []int64{9000, 50_000} {
		g := newCutGroup(addFor(1, 3000))
		g.atSite(addTo(500, 3000))
		g.atOwnerAs(g.atSite(putValue("501", 5000)).ID, putValue("1", 5000))
		g.atSite(prolong(501, 0))
		g.atSite(prolong(501, 0))
		g.sweepAt(6000)
		g.atOwner(addFor(20, nextEnd))
		g.sweepAt(10_000)
		g.mergeWithReruns()
		g.mustShow(t, "521 until 90000")
	}
}

func TestTheAddsOfALatePutsOwnCallCountOnce(t *testing.T) {
	g := newCutGroup(addFor(1, 3000))
	g.atSite(addTo(2, 3000), prolong(3, 0), addTo(4, 90_000))
	for _, n := range []int64{10, 100, 1000} {
		g.sweepAt(g.now + 4000)
		g.atOwner(addFor(n, g.now+1000))
	}
	g.converge(g.site)
	g.mustShow(t, "1117 until 90000")
}

// The site never lets the counter end, and its first renewals are sent to the owner too.
func TestACounterWhoseRenewalsAreSentAgainHasEveryAdd(t *testing.T) {
	t.Run("merged at once, after a delay with no sweep", func(t *testing.T) {
		playResentRenewals(t, func(g cutGroup, r *rand.Rand, _ uint64) {
			g.now += 1 + r.Int64N(3000)
			g.mergeWithReruns()
		})
	})
	t.Run("merged between sweeps", func(t *testing.T) {
		playResentRenewals(t, func(g cutGroup, r *rand.Rand, seed uint64) {
			g.now++
			g.mergeSlowly(func() { g.sweepAt(g.now + r.Int64N(1+int64(seed%500))) })
		})
	})
}

func playResentRenewals(t *testing.T, merge func(g cutGroup, r *rand.Rand, seed uint64)) {
	for seed := range uint64(500) {
		r, g := rand.New(rand.NewPCG(seed, 5)), newCutGroup(addFor(1, 3000))
		total, shown, end, endAtOwner := int64(1), int64(1), int64(3000), int64(3000)
		for bit := range 30 {
			if g.now += 1 + r.Int64N(600); r.IntN(2) == 0 {
				g.sweepAt(g.now)
			}
			switch n, choice := int64(2)<<bit, r.IntN(4); {
			case end-g.now <= 600 || choice == 0:
				end = g.now + 700 + r.Int64N(3000)
				if id := g.atSite(putValue(fmt.Sprint(shown), end)).ID; g.now < endAtOwner && r.IntN(4) > 0 {
					g.atOwnerAs(id, putValue(fmt.Sprint(countIn(g.keys, "k")), end))
					endAtOwner = end
				} else {
					endAtOwner = 0 // a later one would overtake this
				}
			case choice == 1:
				total, shown = total+n, shown+n
				g.atSite(addTo(n, end))
			default:
				add := addFor(n, g.now+1+r.Int64N(4000))
				if e, alive := (Values{g.keys, g.now}).Entry("k"); alive {
					add = addTo(n, e.Expires)
				}
				total += n
				g.atOwner(add)
			}
		}
		g.atSite(prolong(shown, 0))
		merge(g, r, seed)
		if err := g.differsFrom(fmt.Sprint(total, " until 90000")); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestASecondRunSeesACounterThatHasEndedAmidTheMerge(t *testing.T) {
	for name, c := range map[string]struct {
		play func(g, other cutGroup) (renewer cutGroup)
		want string
	}{
		"its site had joined it to the next": {func(g, _ cutGroup) cutGroup {
			g.atSite(putValue("500", 8000))
			g.atSite(prolong(500, 0))
			g.sweepAt(4000)
			g.atOwner(addFor(20, 50_000))
			return g
		}, "520 until 90000"},
		"another site had renewed it later": {func(g, other cutGroup) cutGroup {
			other.atSite(prolong(500, 0))
			g.now = 2000
			g.atSite(putValue("500", 8000))
			return other
		}, "500 until 90000"},
		"its site had added to one that began later": {func(g, _ cutGroup) cutGroup {
			g.now = 3500
			g.atSite(addFor(7, 8000))
			g.atSite(prolong(7, 0))
			g.sweepAt(4000)
			g.atOwner(addFor(20, 8000))
			return g
		}, "27 until 90000"},
	} {
		g := newCutGroup(addFor(500, 3000))
		renewer := c.play(g, g.cutOffAnother())
		g.sweepAt(5000)
		g.push(g.site)
		g.sweepAt(9000)
		if renewer.rerun(prolong); g.shows() != c.want {
			t.Errorf("if %s, the counter is %s", name, g.shows())
		}
	}
}

func TestAnOwnersRunCountsInACounterThatEndsMeanwhile(t *testing.T) {
	for want, slow := range map[string]function.Effect{"601 until 90000": addTo(500, 3000), "1 until 90000": deletion} {
		g := newCutGroup(addFor(1, 3000))
		g.atSite(prolong(1, 0))
		g.atOwner(addTo(100, 3000))
		effects := []function.Effect{slow}
		Values{g.keys, 2990}.Witness(effects, 0)
		g.now = 3010
		g.change(func(d *Draft) {
			d.ApplyAsOf(effects, 2990, g.now)
			d.Header.Version++
		})
		if err := g.differsFrom("absent"); err != nil {
			t.Error(err)
		}
		g.converge(g.site)
		g.mustShow(t, want)
	}
}

func TestALateAddCostsTheSameHoweverManyCountersFollow(t *testing.T) {
	allocations := func(rounds int) float64 {
		g := newCutGroup(addFor(1, 3000))
		w := g.atSite(addTo(1, 3000))
		g.sweepAt(4000)
		for range rounds {
			g.atOwner(addFor(1, g.now+1))
			g.sweepAt(g.now + 2)
		}
		return testing.AllocsPerRun(1, func() {
			d := g.draft()
			d.Cluster = g.cluster
			d.Merge(w, g.now)
		})
	}
	if few, many := allocations(30), allocations(300); many > 2*few {
		t.Errorf("the merge allocates %v times, and %v for ten times the counters", few, many)
	}
}

func TestAWritesLabourCountsTheCountersThatItGoesThrough(t *testing.T) {
	g := afterRounds(300)
	put := g.site.pending[0]
	add := g.atSite(addTo(1, 90_000))
	before := g.draft().Labour(&Stream{}, &put)
	g.push(g.site)
	if after := g.draft().Labour(&Stream{}, add); before < 300 || after < 200 {
		t.Errorf("a put that joins 300 counters counts as %d, and an add to them as %d", before, after)
	}
}

// addByTurns has another site's adds go to a live counter and a retained one by turns. The renewing site has run one of them too.
func addByTurns(before, after int64, renew func(cutGroup)) error {
	g := newCutGroup(addFor(1, 3000))
	other := g.cutOffAnother()
	g.atSite(putValue("1", 5000))
	if before != 0 {
		other.atSite(addTo(before, 3000))
	}
	g.now = 3200
	other.atSite(addFor(100, 7000))
	early := len(other.site.pending)
	other.atSite(addTo(4000, 7000)).ID = g.atSite(addTo(4000, 5000)).ID
	g.atSite(prolong(4001, 0))
	if g.sweepAt(5500); after != 0 {
		other.atSite(addTo(after, 7000))
	}
	for range early {
		g.push(other.site)
	}
	g.push(g.site)
	other.rerun(func(_, end int64) function.Effect { return addTo(4000, end) })
	if after != 0 {
		g.push(other.site)
	}
	g.push(g.site)
	renew(g)
	return g.differsFrom(fmt.Sprint(4101+before+after, " until 90000"))
}

func TestARepeatedAddIsNotLookedForInAnotherCounterOfItsKey(t *testing.T) {
	if err := addByTurns(20, 0, func(g cutGroup) { g.rerun(prolong) }); err != nil {
		t.Error(err)
	}
	for _, before := range []int64{0, 20} {
		if err := addByTurns(before, 8, func(g cutGroup) { g.rerun(prolong) }); err != nil {
			t.Error(err)
		}
	}
	for _, adds := range [][2]int64{{0, 8}, {20, 0}, {20, 8}} {
		if err := addByTurns(adds[0], adds[1], func(g cutGroup) { g.push(g.site) }); err != nil {
			t.Errorf("with a blind put, between the adds %v: %v", adds, err)
		}
	}
}

func TestAnAddThatHasEndedLeavesTheNextCountersBirthAlone(t *testing.T) {
	g := newCutGroup()
	other := g.cutOffAnother()
	g.atSite(addFor(1, 1500))
	g.now = 3000
	other.atSite(addFor(500, 90_000))
	g.sweepAt(5000)
	g.atOwner(addFor(20, 8000))
	g.push(g.site)
	g.sweepAt(9000)
	other.rerun(func(_, end int64) function.Effect { return addFor(500, cmp.Or(end, 90_000)) })
	g.mustShow(t, "500 until 90000")
}

func TestASkippedRepeatLeavesTheNextCountersBirthAlone(t *testing.T) {
	g := newCutGroup()
	other := g.cutOffAnother()
	g.atOwnerAs(g.atSite(addFor(1, 90_000)).ID, addFor(1, 90_000))
	g.atOwner(function.Effect{Op: function.Delete, Key: addFor(0, 0).Key})
	g.now = 3000
	other.atSite(addFor(500, 90_000))
	g.sweepAt(5000)
	g.atOwner(addFor(20, 8000))
	g.push(g.site)
	g.sweepAt(9000)
	other.rerun(func(_, end int64) function.Effect { return addFor(500, cmp.Or(end, 90_000)) })
	g.mustShow(t, "500 until 90000")
}
