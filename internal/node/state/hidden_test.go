package state

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tagalong/internal/function"
	"tagalong/internal/wire"
)

func countIn(keys Keys, key string) int64 {
	e, _ := Values{Keys: keys}.Entry(key)
	n, _ := e.Count()
	return n
}

// runAtOwner makes a write as the owner does, on the committed state.
func (g *causalGroup) runAtOwner(id RequestID, effects ...function.Effect) {
	g.change(func(d *Draft) {
		Values{d, g.now}.Witness(effects, 0)
		d.Apply(effects, g.now)
		d.Header.Version++
		d.Record(id, Record{Version: d.Header.Version, Origin: d.OriginOf(effects)})
	})
}

// Each add is one bit. Any request may run at several nodes, and its runs need not all delete. The run that counts takes the bits that it saw.
func TestADeleteTakesExactlyWhatItCountedWhenRunsAreSkipped(t *testing.T) {
	type request struct {
		id            RequestID
		before, after int64 // the adds on either side of its delete
		deletes       bool
	}
	type run struct {
		id     RequestID
		stream uint64
	}
	for seed := range uint64(400) {
		r := rand.New(rand.NewPCG(seed, 3))
		g := newCausalGroup(2 + r.IntN(3))
		var requests []request
		var want int64
		adds, takes, bits := map[RequestID]int64{}, map[run]int64{}, 0
		maybeBit := func(odds int) int64 {
			if r.IntN(odds) > 0 {
				return 0
			}
			bits++
			return 1 << (bits - 1)
		}
		effectsOf := func(q request, stream uint64, view Keys) (effects []function.Effect) {
			if q.before != 0 {
				effects = append(effects, addTo(q.before, 0))
			}
			if q.deletes && (q.before != 0 || r.IntN(4) > 0) {
				effects = append(effects, []function.Effect{deletion, putValue("0", 0)}[r.IntN(2)])
				takes[run{q.id, stream}] = countIn(view, "k")
			}
			if q.after != 0 {
				effects = append(effects, addTo(q.after, 0))
			}
			return effects
		}
		pick := func() request {
			if len(requests) > 0 && r.IntN(2) == 0 {
				return requests[max(0, len(requests)-1-r.IntN(5))]
			}
			q := request{id: g.newID(), deletes: r.IntN(2) == 0}
			if q.deletes {
				q.before, q.after = maybeBit(5), maybeBit(5)
			} else {
				q.after = maybeBit(1)
			}
			requests, adds[q.id] = append(requests, q), q.after
			return q
		}
		isNew := func(d *Draft, id RequestID) bool {
			_, recorded := d.Recorded(id)
			return !recorded
		}
		for step := 0; step < 250 && bits < 60; step++ {
			at := r.IntN(len(g.sites))
			switch s, choice := g.sites[at], r.IntN(32); {
			case choice < 14:
				if q := pick(); isNew(s.view(), q.id) {
					g.run(s, q.id, effectsOf(q, s.stream, s.view())...)
				}
			case choice == 14:
				if q := pick(); isNew(g.draft(), q.id) {
					g.runAtOwner(q.id, effectsOf(q, 0, g.keys)...)
					want = want&^takes[run{q.id, 0}] | q.after
				}
			case choice < 25 && s.pushed < len(s.pending):
				if id := s.pending[s.pushed].ID; isNew(g.draft(), id) {
					want = want&^takes[run{id, s.stream}] | adds[id]
				}
				g.push(s)
			case choice < 29:
				g.renew(s)
			case choice < 31:
				g.header.Requests.Age += settleAfter + 1
			case s.pushed == len(s.pending):
				g.change(func(d *Draft) { d.Seal(s.stream) })
				g.sites[at] = g.open()
			}
			if got := countIn(g.keys, "k"); got != want {
				t.Fatalf("seed %d, step %d: the count is %b, and should be %b", seed, step, got, want)
			}
		}
	}
}

func TestWhatASkippedRunHidOutlastsTheNextDelete(t *testing.T) {
	type effects = []function.Effect
	for name, c := range map[string]struct {
		skipped, counted, next effects
		want                   string
	}{
		"a delete":              {effects{deletion}, effects{deletion}, effects{addTo(2, 0), deletion}, "5"},
		"a put of a number":     {effects{putValue("10", 0)}, effects{putValue("10", 0)}, effects{putValue("20", 0)}, "25"},
		"a put of text":         {effects{putValue("closed", 0)}, nil, effects{deletion}, "5"},
		"an end that has come":  {effects{addFor(1, 1500)}, nil, effects{addTo(2, 0), deletion}, "5"},
		"an end that is to be":  {effects{addFor(1, 9000)}, nil, effects{deletion}, "absent"},
		"a delete, then an end": {effects{deletion}, effects{deletion}, effects{addTo(2, 0), addFor(1, 2500)}, "5"},
	} {
		g := newCausalGroup(2)
		a, b, id := g.sites[0], g.sites[1], g.newID()
		g.run(a, g.newID(), addTo(5, 0))
		g.run(a, id, slices.Clone(c.skipped)...)
		g.run(b, id, slices.Clone(c.counted)...)
		g.now = 2000
		g.run(a, g.newID(), slices.Clone(c.next)...)
		g.now = 3000
		if g.converge(b, a); g.shows() != c.want {
			t.Errorf("after %s is skipped the key is %s, and not %s", name, g.shows(), c.want)
		}
		g.run(a, g.newID(), deletion)
		if g.converge(a); g.shows() != "absent" {
			t.Errorf("after %s is skipped, a delete that knows of it leaves %s", name, g.shows())
		}
	}
}

// The releases' deletes don't say which copy they ran on.
func TestADeleteThatAReleaseLoggedSparesWhatASkippedRunHid(t *testing.T) {
	g := newCausalGroup(2)
	a, b, id := g.sites[0], g.sites[1], g.newID()
	g.run(a, g.newID(), addTo(5, 0))
	var stored function.Effect
	coder := wire.Reading([]byte("\x42\x01k\x00\x00\x00\x00\x00\x00\x00\xd0\x0f\x01\x00"))
	if CodeEffect(&coder, &stored); !coder.ReadAll() {
		t.Fatalf("the delete is read as %+v", stored)
	}
	a.pending = append(a.pending, Write{ID: id, Effects: []function.Effect{stored}})
	g.run(a, g.newID(), addTo(2, 0))
	a.pending = append(a.pending, Write{ID: g.newID(), Effects: []function.Effect{stored}})
	g.run(b, id, deletion)
	if g.converge(b, a); g.shows() != "5" {
		t.Errorf("the count is %s", g.shows())
	}
}
