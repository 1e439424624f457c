package state

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tagalong/internal/function"
	"tagalong/internal/version"
)

// cutGroup is a causalGroup whose writes carry their calls' times, with one site that is cut off.
type cutGroup struct {
	*causalGroup
	site *testSite
}

func newCutGroup(first ...function.Effect) cutGroup {
	g := cutGroup{causalGroup: newCausalGroup(1)}
	g.site, g.cluster = g.sites[0], version.Third
	g.atOwner(first...)
	g.renew(g.site)
	return g
}

func (g cutGroup) atOwner(effects ...function.Effect) { g.atOwnerAs(g.newID(), effects...) }

func (g cutGroup) atOwnerAs(id RequestID, effects ...function.Effect) {
	Values{g.keys, g.now}.Witness(effects, 0)
	g.change(func(d *Draft) { d.Merge(&Write{ID: id, Effects: effects}, g.now) })
}

func (g cutGroup) atSite(effects ...function.Effect) *Write {
	g.run(g.site, g.newID(), effects...)
	w := &g.site.pending[len(g.site.pending)-1]
	w.Run = Run{Method: "m", Now: g.now}
	return w
}

func (g cutGroup) sweepAt(now int64) {
	g.now, g.header.Requests.Age = now, now
	g.change(func(d *Draft) { d.Expire(now) })
}

func TestACounterThatACutOffSiteProlongsInTimeKeepsItsAdds(t *testing.T) {
	for name, c := range map[string]struct {
		play func(cutGroup)
		want string
	}{
		"once": {func(g cutGroup) { g.atSite(putValue("1", 90_000)) }, "101 until 90000"},
		"step by step": {func(g cutGroup) {
			g.atSite(putValue("1", 5000))
			g.sweepAt(4000)
			g.atSite(addTo(20, 5000))
			g.atSite(putValue("21", 90_000))
		}, "121 until 90000"},
		"while the owner begins another": {func(g cutGroup) {
			g.atSite(putValue("1", 90_000))
			g.now = 4000 // before any sweep
			g.atOwner(addTo(20, 0))
			g.atSite(putValue("1", 95_000))
		}, "121 until 95000"},
		"while the owner begins another that ends too": {func(g cutGroup) {
			g.atSite(putValue("1", 90_000))
			g.sweepAt(4000)
			g.atOwner(addFor(20, 6000))
		}, "121 until 90000"},
		"after an add that ran on both sides": {func(g cutGroup) {
			g.atOwnerAs(g.atSite(addTo(20, 3000)).ID, addTo(20, 3000))
			g.atSite(putValue("21", 90_000))
		}, "121 until 90000"},
		"but not for long enough": {func(g cutGroup) { g.atSite(putValue("1", 5000)) }, "absent"},
		"too late": {func(g cutGroup) {
			g.sweepAt(4000)
			g.atSite(putValue("0", 90_000))
		}, "0 until 90000"},
	} {
		g := newCutGroup(addFor(1, 3000))
		g.atOwner(addTo(100, 3000))
		c.play(g)
		g.sweepAt(10_000)
		if g.converge(g.site); g.shows() != c.want {
			t.Errorf("prolonged %s, the counter is %s, and not %s", name, g.shows(), c.want)
		}
	}
}

// The site never lets the counter end, so every add must count, whatever the owner has made of it meanwhile.
func TestACounterThatACutOffSiteKeepsAliveHasEveryAdd(t *testing.T) {
	for seed := range uint64(500) {
		r, g := rand.New(rand.NewPCG(seed, 3)), newCutGroup(addFor(1, 3000))
		total, shown, end := int64(1), int64(1), int64(3000)
		prolong := func(to int64) {
			end = to
			g.atSite(putValue(strconv.FormatInt(shown, 10), end))
		}
		for bit := range 30 {
			if g.now += 1 + r.Int64N(600); r.IntN(2) == 0 {
				g.sweepAt(g.now)
			}
			switch n := int64(2) << bit; {
			case end-g.now <= 600:
				prolong(g.now + 700 + r.Int64N(3000))
			case r.IntN(2) == 0:
				total, shown = total+n, shown+n
				g.atSite(addTo(n, end))
			default:
				add := []function.Effect{addTo(n, 0), addFor(n, g.now+1+r.Int64N(2000))}[r.IntN(2)]
				if e, alive := (Values{g.keys, g.now}).Entry("k"); alive {
					add = addTo(n, e.Expires)
				}
				total += n
				g.atOwner(add)
			}
		}
		prolong(900_000)
		g.now += 1 + r.Int64N(3000)
		if g.converge(g.site); g.shows() != strconv.FormatInt(total, 10)+" until 900000" {
			t.Fatalf("seed %d: the counter is %s, and not %d", seed, g.shows(), total)
		}
		for key, value := range g.keys {
			if key >= retentionKey && !wellFormed(key, []byte(value)) {
				t.Fatalf("seed %d: %q is malformed", seed, key)
			}
		}
	}
}

func TestASecondRunSeesTheKeysThatHadYetToExpire(t *testing.T) {
	put := func(key string, end int64) function.Effect {
		return function.Effect{Op: function.Put, Key: key, Value: []byte("x"), At: end}
	}
	g := newCutGroup(put("early", 1500), put("deleted", 3000), put("lasting", 0), put("theirs", 3000))
	g.now = 2000
	g.atSite(put("own", 4000), function.Effect{Op: function.Delete, Key: "deleted"})
	w := g.atSite(put("last", 0))
	g.sweepAt(10_000)
	g.push(g.site)
	view := g.draft().ViewFor(w)
	for _, keys := range []Keys{view, view.Fork(maps.Clone(g.keys))} {
		var found []string
		values := Values{keys, w.Run.Now}
		values.Scan("", "", func(key, _ []byte) bool {
			found = append(found, string(key))
			_, there := values.Get(string(key))
			return there
		})
		if !slices.Equal(found, []string{"lasting", "own", "theirs"}) {
			t.Errorf("the second run finds %q", found)
		}
	}
}

func TestAnExpiredValueIsRetainedOnlyWhileASiteMayHaveRunOnIt(t *testing.T) {
	for name, c := range map[string]struct {
		before, after func(cutGroup)
		want          bool
	}{
		"the site is out":        {want: true},
		"the site has seen it":   {after: func(g cutGroup) { g.renew(g.site); g.sweepAt(6000) }},
		"the stream has ended":   {after: func(g cutGroup) { g.change(func(d *Draft) { d.Seal(g.site.stream) }) }},
		"there is no stream":     {before: func(g cutGroup) { g.change(func(d *Draft) { d.Seal(g.site.stream) }) }},
		"the cluster is too old": {before: func(g cutGroup) { g.cluster = version.Second }},
	} {
		g := newCutGroup(addFor(1, 3000))
		if c.before != nil {
			c.before(g)
		}
		g.sweepAt(4000)
		if g.sweepAt(5000); c.after != nil {
			c.after(g)
		}
		retains := slices.ContainsFunc(slices.Collect(maps.Keys(g.keys)), func(key string) bool { return strings.HasPrefix(key, streamKeys) && key >= retentionKey })
		if retains != c.want || g.header.Bytes != 0 {
			t.Errorf("when %s, the value is retained: %v, and the group has %d bytes", name, retains, g.header.Bytes)
		}
	}
}

// A peer may send any bytes under the keys that only causal groups have.
func FuzzAWellFormedCausalKeyCanBeUsed(f *testing.F) {
	late := func() cutGroup {
		g := newCutGroup(addFor(1, 3000))
		g.atSite(putValue("1", 90_000))
		g.sweepAt(4000)
		g.change(func(d *Draft) {
			d.noteRefusal(StreamPosition{Stream: 1, At: 1})
			d.awaitResends(&Stream{})
		})
		return g
	}
	for key, value := range late().keys {
		f.Add(key, value)
	}
	f.Fuzz(func(_ *testing.T, key string, value []byte) {
		if key < refusalKeys || key >= namedKeys || !wellFormed(key, value) {
			return
		}
		g := late()
		g.keys[key] = value
		g.header.Judge(&Past{Pending: []StreamPosition{{Stream: 1, At: 1}}}, "f/g", g.keys, StreamPosition{})
		Values{g.draft().ViewFor(&g.site.pending[0]), 1000}.Scan("", "", func(_, _ []byte) bool { return true })
		g.converge(g.site)
		g.change(func(d *Draft) {
			d.pinned()
			d.Seal(g.site.stream)
		})
	})
}
