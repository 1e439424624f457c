package state

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"tagalong/internal/function"
)

// rerun has the owner run a site's next write again.
func (g cutGroup) rerun(method func(count, end int64) function.Effect) {
	w := &g.site.pending[g.site.pushed]
	g.site.pushed++
	g.change(func(d *Draft) {
		values := Values{d.ViewFor(w), w.Run.Now}
		e, _ := values.Entry("k")
		count, _ := e.Count()
		effects := []function.Effect{method(count, e.Expires)}
		values.Witness(effects, 0)
		d.MergeRerun(&Stream{ID: g.site.stream}, w, &Write{ID: w.ID, Effects: effects, Run: Run{Method: "m"}}, g.now)
	})
}

func (g cutGroup) cutOffAnother() cutGroup {
	g.site = g.open()
	g.sites = append(g.sites, g.site)
	return g
}

func (g cutGroup) mustShow(t *testing.T, want string) {
	t.Helper()
	if err := g.differsFrom(want); err != nil {
		t.Error(err)
	}
}

func prolong(count, _ int64) function.Effect { return putValue(strconv.FormatInt(count, 10), 90_000) }

func TestASecondRunSeesAPutThatWasSentAgainAfterItsKeyHadEnded(t *testing.T) {
	g := newCutGroup(putValue("7", 3000))
	put := g.atSite(putValue("0", 90_000)).ID
	g.atSite(addTo(500, 90_000))
	g.sweepAt(4000)
	g.atOwnerAs(put, putValue("0", 93_000))
	g.push(g.site)
	g.rerun(func(_, end int64) function.Effect { return addTo(500, end) })
	g.mustShow(t, "500 until 93000")
}

func TestASecondRunSeesAnAddThatWasSentAgainAfterItsCounterHadEnded(t *testing.T) {
	for _, byItsSite := range []bool{true, false} {
		g := newCutGroup(addFor(1, 3000))
		renewer := g.cutOffAnother()
		if byItsSite {
			renewer = g
		}
		add := g.atSite(addTo(20, 3000)).ID
		renewer.atSite(prolong(countIn(renewer.site.view(), "k"), 0))
		g.sweepAt(4000)
		g.atOwnerAs(add, addTo(20, 0))
		g.push(g.site)
		renewer.rerun(prolong)
		g.mustShow(t, "21 until 90000")
	}
}

func TestAnAddThatRanAtTwoCutOffSitesCountsOnceInACounterThatIsProlonged(t *testing.T) {
	g := newCutGroup(addFor(1, 3000))
	other := g.cutOffAnother()
	other.atSite(addTo(20, 3000)).ID = g.atSite(addTo(20, 3000)).ID
	other.atSite(prolong(21, 0))
	g.sweepAt(4000)
	g.converge(g.site, other.site)
	g.mustShow(t, "21 until 90000")
}

func TestAnAddThatIsCarriedOverIsTakenByTheSiteThatHadSeenIt(t *testing.T) {
	for want, last := range map[string]function.Effect{"503 until 90000": prolong(502, 0), "1 until 90000": deletion} {
		g := newCutGroup(addFor(2, 3000))
		g.atOwner(addTo(500, 3000))
		other := g.cutOffAnother()
		g.atSite(prolong(2, 0))
		other.atSite(last)
		g.sweepAt(4000)
		g.atOwner(addTo(1, 0))
		g.converge(g.site, other.site)
		g.mustShow(t, want)
	}
}

func TestALateAddForLeavesACounterThatHasAnEndOfItsOwn(t *testing.T) {
	g := newCutGroup(addTo(7, 0))
	g.atSite(addFor(1, 2000))
	g.atSite(addTo(2, 2000))
	g.sweepAt(3000)
	g.atOwner(putValue("500", 90_000))
	g.converge(g.site)
	g.mustShow(t, "503 until 90000")
}

// The site never lets the counter end, and some of its adds are sent again to the owner, where it may have ended.
func TestACounterThatIsKeptAliveHasEachResentAddOnce(t *testing.T) {
	for seed := range uint64(500) {
		r, g := rand.New(rand.NewPCG(seed, 4)), newCutGroup(addFor(1, 3000))
		total, shown, end := int64(1), int64(1), int64(3000)
		var unsent []Write
		addAtOwner := func(id RequestID, n int64) {
			add := []function.Effect{addTo(n, 0), addFor(n, g.now+1+r.Int64N(2000))}[r.IntN(2)]
			if e, alive := (Values{g.keys, g.now}).Entry("k"); alive {
				add = addTo(n, e.Expires)
			}
			g.atOwnerAs(id, add)
		}
		for bit := range 30 {
			if g.now += 1 + r.Int64N(600); r.IntN(2) == 0 {
				g.sweepAt(g.now)
			}
			switch n, choice := int64(2)<<bit, r.IntN(3); {
			case end-g.now <= 600:
				end = g.now + 700 + r.Int64N(3000)
				g.atSite(putValue(strconv.FormatInt(shown, 10), end))
			case choice == 0:
				total, shown, unsent = total+n, shown+n, append(unsent, *g.atSite(addTo(n, end)))
			case choice == 1 && len(unsent) > 0:
				addAtOwner(unsent[0].ID, unsent[0].Effects[0].N)
				unsent = unsent[1:]
			default:
				total += n
				addAtOwner(g.newID(), n)
			}
		}
		g.atSite(prolong(shown, 0))
		g.now += 1 + r.Int64N(3000)
		g.mergeWithReruns()
		if err := g.differsFrom(strconv.FormatInt(total, 10) + " until 90000"); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// mergeWithReruns runs a site's adds and renewals again from its first repeat on, as an owner does.
func (g cutGroup) mergeWithReruns() { g.mergeSlowly(func() {}) }

func (g cutGroup) mergeSlowly(between func()) {
	for doubted := false; g.site.pushed < len(g.site.pending); between() {
		w := &g.site.pending[g.site.pushed]
		if repeat := g.draft().Repeats(w); repeat || !doubted {
			g.push(g.site)
			doubted = doubted || repeat
			continue
		}
		g.rerun(func(count, end int64) function.Effect {
			if e := w.Effects[0]; e.Op == function.Put {
				return putValue(strconv.FormatInt(count, 10), e.At)
			}
			return addTo(w.Effects[0].N, end)
		})
	}
}

func TestASecondRunSeesNoKeyThatBeganAfterItAndHasEnded(t *testing.T) {
	pause := func(g cutGroup) { g.atOwner(putValue("paused", 5000)) }
	for name, c := range map[string]struct {
		before, after func(cutGroup)
		seen          bool
	}{
		"it began later":                {after: pause},
		"it began later, and was put":   {after: func(g cutGroup) { pause(g); g.atOwner(putValue("still", 6000)) }},
		"it began later, as a counter":  {after: func(g cutGroup) { g.atOwner(addFor(1, 5000)) }},
		"it began earlier":              {before: pause, seen: true},
		"it began earlier, and was put": {before: pause, after: func(g cutGroup) { g.atOwner(putValue("still", 6000)) }, seen: true},
		"its site had put it too":       {before: func(g cutGroup) { g.atSite(putValue("own", 4500)) }, after: pause, seen: true},
		"its site had added to it":      {before: func(g cutGroup) { g.atSite(addFor(1, 4500)) }, after: func(g cutGroup) { g.atOwner(addFor(1, 5000)) }, seen: true},
		"its site's put was sent again": {before: func(g cutGroup) { g.atSite(putValue("own", 3000)) }, after: func(g cutGroup) {
			g.atOwnerAs(g.site.pending[0].ID, putValue("own", 6000))
		}, seen: true},
	} {
		g := newCutGroup()
		if c.before != nil {
			c.before(g)
		}
		w := g.atSite()
		if g.sweepAt(4000); c.after != nil {
			c.after(g)
		}
		if g.sweepAt(8000); len(g.site.pending) > 1 {
			g.push(g.site)
		}
		if _, seen := (Values{g.draft().ViewFor(w), w.Run.Now}).Get("k"); seen != c.seen {
			t.Errorf("if %s, the key is seen: %v", name, seen)
		}
	}
}
