package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/placement"
	"tagalong/internal/tools/city"
	"tagalong/internal/wire"
)

// The first voter is up, but the entry's calls to it are lost, so the entry tries the other voters.
func TestANewbornWaitsForItsFirstVoter(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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

func TestOnlyAnEdgeThatIsSlowAloneSheds(t *testing.T) {
	t.Parallel()
	for _, alone := range []bool{true, false} {
		w := newWorld(calm(smallCity(city.Far, 1, 3, 6, 2)), rand.New(rand.NewPCG(1, 1)), nil)
		s, entry := &stage{world: w}, w.byName["e3"]
		failure := w.try(func() {
			w.found()
			s.pass(6000 * ms)
			c := w.newClient(entry)
			s.g = w.addGroup("kv", call.Strict)
			c.must(s.put(), entry, progressWithin)
			before, _ := w.inspect(entry, s.g)
			for _, m := range w.machines {
				if !alone || m.Name == before.Owner {
					m.diskLag = 60 * ms
				}
			}
			for range 500 {
				c.must(s.put(), entry, progressWithin)
			}
			after, _ := w.inspect(entry, s.g)
			shed := after.Moves == 1 && after.RecentMoves[0].Reason == placement.ReasonShed
			if alone && !shed || !alone && after.Moves > 0 {
				w.failf("alone %v: moves %v", alone, after.RecentMoves)
			}
		})
		if failure != "" {
			t.Error(failure)
		}
	}
}

func TestABusyGroupReplacesTwoSilentVotersBeforeItsNextCall(t *testing.T) {
	t.Parallel()
	w := newWorld(calm(smallCity(city.Far, 1, 3, 8, 2)), rand.New(rand.NewPCG(1, 1)), nil)
	s, entry := &stage{world: w}, w.byName["e4"]
	failure := w.try(func() {
		w.found()
		s.pass(6000 * ms)
		c := w.newClient(entry)
		s.g = w.addGroup("kv", call.Strict)
		for range 20 {
			c.must(s.put(), entry, progressWithin)
		}
		before, _ := w.inspect(entry, s.g)
		var silent []*machine
		for _, name := range before.Replicas {
			if m := w.byName[name]; m.Kind == member.Edge && name != before.Owner && len(silent) < 2 {
				silent = append(silent, m)
			}
		}
		s.isolate(silent...)
		s.pass(3000 * ms)
		if after, _ := w.inspect(entry, s.g); slices.Equal(after.Replicas, before.Replicas) {
			w.failf("still on %v", after.Replicas)
		}
	})
	if failure != "" {
		t.Fatal(failure)
	}
}

func TestNoCallGetsAheadOfAHandoff(t *testing.T) {
	t.Parallel()
	story{kind: strict, play: func(s *stage) {
		entry := pick(s.rand, s.owner, s.c)
		s.mustServe(entry, s.owner)
		free := s.once(s.owner.stallDisk())
		s.begin(entry, s.put())
		s.pass(10 * ms)
		s.voter(s.g, s.a, s.owner, s.b)
		s.pass(400 * ms) // the handoff now waits for the write's sync
		early := link(anyone, s.a, true, []wire.Kind{wire.Call})
		lift := s.once(s.sever(early))
		s.begin(entry, s.put())
		if s.pass(20 * ms); len(early.held) > 0 {
			s.failf("a call from %s went to the next owner before the group did", entry.Name)
		}
		lift()
		free()
		s.pass(100 * ms)
		s.mustServe(entry, s.a)
	}}.takeAll(t)
}

func TestANewOwnerDoesNotWaitForItsOwnCallsToComeBack(t *testing.T) {
	t.Parallel()
	story{kind: strict, play: func(s *stage) {
		deliver := s.delay(s.owner, s.a, wire.Handoff, func() { s.voter(s.g, s.a, s.owner, s.b) })
		s.hold(s.a, s.owner, wire.Call)
		var answered string
		s.stranger().attempt(s.put(), s.a, time.Second, func(reply call.Reply) { answered = reply.Node })
		s.pass(2 * ms)
		deliver()
		if s.pass(40 * ms); answered != s.a.Name {
			s.failf("the call was answered by %q", answered)
		}
	}}.takeAll(t)
}

func TestARefusalAtANewOwnerStillSaysThatNothingWasApplied(t *testing.T) {
	t.Parallel()
	story{kind: strict, play: func(s *stage) {
		first, clashing := s.put(), s.put()
		s.stranger().must(first, s.owner, time.Second)
		clashing.id = first.id
		deliver := s.delay(s.owner, s.a, wire.Handoff, func() { s.voter(s.g, s.a, s.owner, s.b) })
		lift := s.hold(s.a, s.owner, wire.Call)
		var refusal *call.Error
		s.stranger().attempt(clashing, s.a, time.Second, func(reply call.Reply) { refusal = reply.Err })
		s.pass(2 * ms)
		deliver()
		s.pass(40 * ms)
		lift()
		if s.pass(100 * ms); refusal == nil || refusal.MaybeApplied {
			s.failf("the refusal is %#v", refusal)
		}
	}}.takeAll(t)
}
