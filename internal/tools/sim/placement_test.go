package sim

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/wire"
	"tagalong/internal/tools/city"
)

// The first seat is up, but the entry's calls to it are lost, so the entry tries the other seats.
func TestANewbornWaitsForItsFirstSeat(t *testing.T) {
	for seed := uint64(1); seed <= *takes; seed++ {
		p := calm(smallCity(city.Near, 1, 3, 4, 1))
		p.policy = placement.Regional
		w := newWorld(p, rand.New(rand.NewPCG(seed, 1)), nil)
		s, entry := &stage{world: w}, w.byName["e1"]
		failure := w.try(func() {
			w.found()
			s.g = w.addGroup("kv", call.Strict)
			s.pass(6000 * ms)
			s.stranger().must(s.put(), entry, progressWithin)
			elder, _ := w.inspect(entry, s.g)
			s.drop(entry, w.byName[elder.Owner], wire.Call)
			s.g = w.addGroup("kv", call.Strict)
			s.stranger().must(s.put(), entry, progressWithin)
			s.heal()
			if info, _ := w.inspect(entry, s.g); info.Owner != elder.Owner {
				w.failf("%s took over a group that was born for %s", info.Owner, elder.Owner)
			}
		})
		if failure != "" {
			t.Fatalf("take %d: %s", seed, failure)
		}
	}
}

// More groups are announced at once than their owner's budget lets it move, and nothing calls them afterwards.
func TestMovesThatWerePutOffAreMade(t *testing.T) {
	p := calm(smallCity(city.Far, 2, 3, 4, 1))
	p.policy = placement.Follow
	w := newWorld(p, rand.New(rand.NewPCG(1, 1)), nil)
	s, from := &stage{world: w}, w.byName["e1"]
	to := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m.Kind == member.Edge && m.Metro != from.Metro })]
	failure := w.try(func() {
		w.found()
		s.pass(6000 * ms)
		c := w.newClient(from)
		for range 300 {
			s.g = w.addGroup("kv", call.Strict)
			c.must(s.put(), from, progressWithin)
		}
		s.pass(1000 * ms)
		for _, g := range w.groups {
			to.process.post(func() { to.process.node.Approach(g.Group, c.tokens[g], call.Caller{}) })
		}
		s.pass(5000 * ms)
		for _, g := range w.groups {
			if info, _ := w.inspect(to, g); w.byName[info.Owner].Metro != to.Metro {
				w.failf("%s was left behind on %s", g, info.Owner)
			}
		}
	})
	if failure != "" {
		t.Fatal(failure)
	}
}
