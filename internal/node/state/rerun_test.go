package state

import (
	"math/rand/v2"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/function"
)

func moveAll(keys Keys, from, to string) []function.Effect {
	return []function.Effect{{Op: function.Delete, Key: from}, {Op: function.Add, Key: to, N: countIn(keys, from)}}
}

// move runs at a site a call that moves a whole count to another key. Its argument is the two keys, of a byte each.
func (g *causalGroup) move(s *testSite, id RequestID, from, to string) {
	stream, _ := StreamByID(s.copy.keys, s.stream)
	g.run(s, id, moveAll(s.view(), from, to)...)
	w := &s.pending[len(s.pending)-1]
	w.Position, w.Run = stream.Position+uint64(len(s.pending)), Run{Method: "move", Argument: []byte(from + to), Base: stream.Position}
}

// pushMoves is push as an owner does it.
func (g *causalGroup) pushMoves(s *testSite) {
	for ; s.pushed < len(s.pending); s.pushed++ {
		g.change(func(d *Draft) {
			w := &s.pending[s.pushed]
			stream, _ := StreamByID(d, s.stream)
			if stream.Doubts(w) && !d.Repeats(w) {
				view := d.ViewFor(w)
				effects := moveAll(view, string(w.Argument()[:1]), string(w.Argument()[1:]))
				Values{view, g.now}.Witness(effects, 0)
				d.MergeRerun(&stream, w, &Write{ID: w.ID, Effects: effects}, g.now)
			} else {
				stream.Pass(w, d.Merge(w, g.now))
			}
			d.SetStream(&stream)
		})
	}
}

// A cut-off site and the owner's side run one request differently. Whatever the site does next, no amount appears or vanishes.
func TestNoWriteSpendsWhatOnlyASkippedRunGaveIt(t *testing.T) {
	keys := []string{"a", "b", "c", "d"}
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 14))
		g, total := newCausalGroup(2), int64(0)
		cutOff, other, id := g.sites[0], g.sites[1], g.newID()
		add := func() {
			n := int64(1) << r.IntN(40)
			total += n
			g.run(other, g.newID(), function.Effect{Op: function.Add, Key: keys[r.IntN(len(keys))], N: n})
			g.push(other)
		}
		add()
		add()
		g.converge()
		g.move(cutOff, id, "a", "b")
		for range 1 + r.IntN(6) {
			order := r.Perm(len(keys))
			g.move(cutOff, g.newID(), keys[order[0]], keys[order[1]])
		}
		add()
		g.run(other, id, moveAll(other.view(), "a", keys[1+r.IntN(3)])...)
		g.push(other)
		add()
		g.pushMoves(cutOff)
		for _, key := range keys {
			total -= countIn(g.keys, key)
		}
		if total != 0 {
			t.Fatalf("seed %d: %d is missing", seed, total)
		}
	}
}

func TestASiteThatIsOutPinsABoundedNumberOfRecords(t *testing.T) {
	const perSecond = 1000
	d, r, now := NewDraft(Header{Level: call.Causal}, noKeys{}), rand.New(rand.NewPCG(1, 2)), int64(1000)
	d.Open(&Stream{ID: 1}, 1)
	late := &Write{ID: NewRequestID(now, r), Position: 1}
	d.Record(late.ID, Record{})
	for writes := 0; writes < MaxPinned*3/2; writes++ {
		now, d.Header.Requests.Age, d.Header.Version = now+1, d.Header.Requests.Age+1, d.Header.Version+1
		d.Forget(now)
		d.Record(NewRequestID(now, r), Record{})
		// It looks again only every few seconds.
		if count := int(d.Header.Requests.Count); count > MaxPinned+10*perSecond || count < min(writes, MaxPinned-forgetBatch) {
			t.Fatalf("after %d writes the group has %d records", writes, count)
		}
		if stream, _ := StreamByID(d, 1); d.Repeats(late) == d.Outlived(&stream, late) {
			t.Fatalf("after %d writes, a repeat of the first is known: %v, and may be forgotten: %v", writes, d.Repeats(late), d.Outlived(&stream, late))
		}
	}
}
