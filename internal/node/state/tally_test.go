package state

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"tagalong/guest/entry"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// causalGroup is an owner and its sites, with no network between them.
type causalGroup struct {
	*replica
	sites         []*testSite
	now           int64
	streams, sent uint64
	cluster       version.Cluster
}

type testSite struct {
	stream  uint64
	copy    replica
	pending []Write // not yet in the copy
	pushed  int
}

func newCausalGroup(sites int) *causalGroup {
	g := &causalGroup{replica: newReplica(), now: 1000}
	g.header.Level = call.Causal
	for range sites {
		g.sites = append(g.sites, g.open())
	}
	return g
}

func (g *causalGroup) change(edit func(*Draft)) {
	d := g.draft()
	d.Cluster = g.cluster
	edit(d)
	g.commit(d)
}

func (g *causalGroup) open() *testSite {
	g.streams++
	s := &testSite{stream: g.streams}
	g.renew(s)
	return s
}

func (g *causalGroup) renew(s *testSite) {
	s.pending, s.pushed = s.pending[s.pushed:], 0
	seen := g.header.Requests.Age
	if len(s.pending) > 0 {
		seen = s.pending[0].Record.Age
	}
	g.change(func(d *Draft) { d.SetStream(&Stream{ID: s.stream, Seen: seen}) })
	s.copy = replica{g.header, maps.Clone(g.keys)}
}

func (s *testSite) view() *Draft {
	d := s.copy.draft()
	for i := range s.pending {
		d.Merge(&s.pending[i], 0)
	}
	return d
}

func (g *causalGroup) newID() RequestID {
	g.sent++
	return ParseRequestID(strconv.FormatUint(g.sent, 10))
}

// run makes a write at a site, and sends it through the encoding of a pending log.
func (g *causalGroup) run(s *testSite, id RequestID, effects ...function.Effect) {
	Values{s.view(), g.now}.Witness(effects, s.stream)
	var w Write
	wire.MustDecode(wire.Encode(&Write{ID: id, Record: Record{Age: s.copy.header.Requests.Age}, Effects: effects}), &w)
	w.From = s.stream
	s.pending = append(s.pending, w)
}

func (g *causalGroup) push(s *testSite) {
	g.change(func(d *Draft) { d.Merge(&s.pending[s.pushed], g.now) })
	s.pushed++
}

// converge merges the writes of each site in turn.
func (g *causalGroup) converge(order ...*testSite) {
	for _, s := range order {
		for s.pushed < len(s.pending) {
			g.push(s)
		}
	}
	for _, s := range g.sites {
		g.renew(s)
	}
}

func (g *causalGroup) shows() string {
	e, ok := Values{g.keys, g.now}.Entry("k")
	if !ok {
		return "absent"
	}
	if e.Expires != 0 {
		return string(e.AppendValue(nil)) + " until " + strconv.FormatInt(e.Expires, 10)
	}
	return string(e.AppendValue(nil))
}

func addTo(n, end int64) function.Effect {
	return function.Effect{Op: function.Add, Key: "k", N: n, At: end}
}

func addFor(n, end int64) function.Effect {
	return function.Effect{Op: function.AddFor, Key: "k", N: n, At: end}
}

func putValue(value string, end int64) function.Effect {
	return function.Effect{Op: function.Put, Key: "k", Kind: entry.OfValue([]byte(value), end).Kind, Value: []byte(value), At: end}
}

var deletion = function.Effect{Op: function.Delete, Key: "k"}

// Each add is one bit, so a count says which are left. The model is a set from which a delete removes all that its site knew of.
func TestADeleteTakesExactlyTheAddsThatItHadSeen(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 1))
		g := newCausalGroup(2 + r.IntN(3))
		var adds []RequestID
		var committed, taken int64
		saw := map[RequestID]int64{}
		known := func(d *Draft) (bits int64) {
			for i, id := range adds {
				if _, ok := d.Recorded(id); ok {
					bits |= 1 << i
				}
			}
			return bits
		}
		for step := 0; step < 150 && len(adds) < 62; step++ {
			at := r.IntN(len(g.sites))
			switch s, choice := g.sites[at], r.IntN(16); {
			case choice < 3:
				adds = append(adds, g.newID())
				g.run(s, adds[len(adds)-1], addTo(1<<(len(adds)-1), 0))
			case choice < 5 && len(adds) > 0: // a client sends an add again, here
				if i := max(0, len(adds)-1-r.IntN(4)); known(s.view())&(1<<i) == 0 {
					g.run(s, adds[i], addTo(1<<i, 0))
				}
			case choice < 7:
				id := g.newID()
				saw[id] = known(s.view())
				g.run(s, id, []function.Effect{deletion, putValue("0", 0)}[r.IntN(2)])
			case choice < 12 && s.pushed < len(s.pending):
				taken |= saw[s.pending[s.pushed].ID]
				g.push(s)
			case choice < 14:
				g.renew(s)
			case choice == 14:
				g.header.Requests.Age += settleAfter + 1
			case s.pushed == len(s.pending):
				g.change(func(d *Draft) { d.Seal(s.stream) })
				g.sites[at] = g.open()
			}
			committed = known(g.draft())
			e, _ := Values{Keys: g.keys}.Entry("k")
			if got, _ := e.Count(); got != committed&^taken {
				t.Fatalf("seed %d, step %d: the count is %b, and should be %b", seed, step, got, committed&^taken)
			}
		}
	}
}

func TestConcurrentWritesToACounter(t *testing.T) {
	type effects = []function.Effect
	for name, c := range map[string]struct {
		before, a, b effects
		later        int64 // before the merge
		aFirst       string
		bFirst       string // if it differs
	}{
		"two deletes":               {effects{addTo(10, 0)}, effects{deletion}, effects{deletion, addTo(1, 0)}, 0, "1", ""},
		"a delete of all":           {effects{addTo(10, 0)}, effects{addTo(1, 0), deletion}, effects{deletion}, 0, "absent", ""},
		"a put of text":             {nil, effects{putValue("lanterns", 0)}, effects{addTo(1, 0)}, 0, "lanterns", ""},
		"a put of a number":         {effects{addTo(10, 0)}, effects{putValue("12345678", 0)}, effects{addTo(1, 0)}, 0, "12345679", ""},
		"two puts of numbers":       {nil, effects{putValue("50", 0), addTo(1, 0)}, effects{putValue("70", 0), addTo(2, 0)}, 0, "73", "53"},
		"two starts of a window":    {nil, effects{putValue("0", 3000), addTo(1, 3000)}, effects{addFor(2, 3000)}, 0, "3 until 3000", ""},
		"an add after the end":      {effects{addFor(1, 3000)}, effects{addTo(1, 3000)}, nil, 2000, "absent", ""},
		"an add after a delete":     {effects{addFor(1, 3000)}, effects{addTo(2, 3000)}, effects{deletion}, 0, "2 until 3000", ""},
		"an add to an older window": {effects{addFor(1, 3000)}, effects{addTo(2, 3000)}, effects{deletion, addFor(4, 9000)}, 2000, "4 until 9000", ""},
		"a put of an older window":  {nil, effects{putValue("0", 3000), addTo(1, 3000)}, effects{addFor(4, 9000)}, 2000, "4 until 9000", ""},
		"a put for good":            {effects{addFor(1, 3000)}, effects{addTo(2, 3000)}, effects{putValue("40", 0)}, 0, "42", ""},
	} {
		for first, want := range []string{c.aFirst, c.bFirst} {
			g := newCausalGroup(2)
			a, b := g.sites[0], g.sites[1]
			g.run(a, g.newID(), slices.Clone(c.before)...)
			g.converge(a)
			g.run(a, g.newID(), slices.Clone(c.a)...)
			g.run(b, g.newID(), slices.Clone(c.b)...)
			g.now += c.later
			g.change(func(d *Draft) { d.Expire(g.now) })
			if g.converge(g.sites[first], g.sites[1-first]); g.shows() != want && (want != "" || g.shows() != c.aFirst) {
				t.Errorf("%s, with site %d first: the key is %s", name, first, g.shows())
			}
		}
	}
}

func TestATallyStaysSmall(t *testing.T) {
	g := newCausalGroup(1)
	for range 1000 {
		g.header.Requests.Age += 10_000
		s := g.open()
		g.run(s, g.newID(), addTo(1, 0))
		g.converge(s)
		g.change(func(d *Draft) { d.Seal(s.stream) })
	}
	if g.shows() != "1000" || g.header.Bytes > 100 {
		t.Errorf("after 1,000 sites the count is %s, in %d bytes", g.shows(), g.header.Bytes)
	}

	g = newCausalGroup(2)
	a, b := g.sites[0], g.sites[1]
	for range 320 {
		id := g.newID()
		g.run(a, id, addTo(1, 0))
		g.run(b, id, addTo(1, 0))
	}
	g.run(b, g.newID(), deletion)
	g.run(a, g.newID(), addTo(7, 0))
	if g.converge(a, b); g.shows() != "7" || g.header.Bytes > 1024 {
		t.Errorf("after a site's adds were all sent twice, and deleted, the count is %s, in %d bytes", g.shows(), g.header.Bytes)
	}
}

func TestEndedKeysAreHiddenBeforeTheSweep(t *testing.T) {
	g := newReplica()
	g.apply(0, addFor(5, 100), function.Effect{Op: function.Put, Key: "l", Value: []byte("lit"), At: 101})
	var seen []string
	ended := Values{g.keys, 100}
	ended.Scan("", "", func(key, _ []byte) bool { seen = append(seen, string(key)); return true })
	if _, ok := ended.Get("k"); ok || !slices.Equal(seen, []string{"l"}) {
		t.Errorf("at its end a key is there: %v, and a scan gives %q", ok, seen)
	}
	add := []function.Effect{addTo(1, 0)}
	ended.Witness(add, 0)
	g.apply(90, add...) // the clock has stepped back since the call
	if e, _ := (Values{g.keys, 1000}).Entry("k"); string(e.AppendValue(nil)) != "1" {
		t.Errorf("an add to a counter that had ended gives %+v", e)
	}
}

// These bytes are as the first release stored and logged them.
func TestFirstReleasesValuesAndEffectsAreRead(t *testing.T) {
	g := newCausalGroup(0)
	g.change(func(d *Draft) { d.store(valueKeys+"k", []byte("\x00\x05\x00\x00\x00\x00\x00\x00\x00")) })
	for _, c := range [][2]string{{"\x03\x01k\x00\x04\x00\x00\x00\x00", "7"}, {"\x02\x01k\x00\x00\x00\x00\x00\x00", "absent"}} {
		var e function.Effect
		coder := wire.Reading([]byte(c[0]))
		CodeEffect(&coder, &e)
		if g.apply(g.now, e); !coder.ReadAll() || g.shows() != c[1] {
			t.Errorf("after %+v the key is %s", e, g.shows())
		}
	}
}

func FuzzAWellFormedValueTakesAnyEffect(f *testing.F) {
	g := newCausalGroup(1)
	g.run(g.sites[0], g.newID(), addFor(3, 5000))
	g.converge(g.sites...)
	f.Add(g.keys[valueKeys+"k"])
	f.Add([]byte("\x01\x00lanterns"))
	f.Fuzz(func(t *testing.T, stored []byte) {
		if !wellFormedValue(stored) {
			return
		}
		g := newCausalGroup(1)
		g.change(func(d *Draft) { d.store(valueKeys+"k", stored) })
		g.converge()
		g.run(g.sites[0], g.newID(), addTo(1, 0), deletion, addTo(1, 0))
		if g.converge(g.sites...); !wellFormedValue(g.keys[valueKeys+"k"]) {
			t.Fatalf("%q became %q", stored, g.keys[valueKeys+"k"])
		}
	})
}

// BenchmarkAdd applies one add to a counter that so many sites share. Zero is a strict group.
func BenchmarkAdd(b *testing.B) {
	for _, sites := range []int{0, 1, 8} {
		g := newCausalGroup(sites)
		if sites == 0 {
			g.header.Level = call.Strict
		}
		for _, s := range g.sites {
			g.run(s, g.newID(), addTo(1, 0))
		}
		g.converge(g.sites...)
		add := []function.Effect{addTo(1, 0)}
		add[0].Seen.Stream = uint64(sites)
		g.apply(g.now, add...)
		b.Run(strconv.Itoa(sites), func(b *testing.B) {
			for b.Loop() {
				g.draft().Apply(add, g.now)
			}
			b.ReportMetric(float64(len(g.keys[valueKeys+"k"])), "stored-bytes")
		})
	}
}
