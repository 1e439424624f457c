package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/placement"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// The first voter is up, but the entry's calls to it are lost, so the entry tries the other voters.
func TestANewbornWaitsForItsFirstVoter(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= *stage.Takes; seed++ {
		p := sim.Calm(sim.SmallCity(city.Near, 1, 3, 4, 1))
		p.Policy = placement.Regional
		w := sim.NewWorld(p, rand.New(rand.NewPCG(seed, 1)), nil)
		s, entry := &stage.Stage{World: w}, w.ByName["e1"]
		failure := w.Try(func() {
			w.Found()
			s.G = w.AddGroup("kv", call.Strict)
			s.Pass(6000 * ms)
			s.Stranger().Must(s.Put(), entry, sim.ProgressWithin)
			elder, _ := w.Inspect(entry, s.G)
			s.Drop(entry, w.ByName[elder.Owner], wire.Call)
			s.G = w.AddGroup("kv", call.Strict)
			s.Stranger().Must(s.Put(), entry, sim.ProgressWithin)
			s.Heal()
			if info, _ := w.Inspect(entry, s.G); info.Owner != elder.Owner {
				w.Failf("%s took over a group that was born for %s", info.Owner, elder.Owner)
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
	p := sim.Calm(sim.SmallCity(city.Far, 2, 3, 4, 1))
	p.Policy = placement.Follow
	w := sim.NewWorld(p, rand.New(rand.NewPCG(1, 1)), nil)
	s, from := &stage.Stage{World: w}, w.ByName["e1"]
	to := w.Machines[slices.IndexFunc(w.Machines, func(m *sim.Machine) bool { return m.Kind == member.Edge && m.Metro != from.Metro })]
	failure := w.Try(func() {
		w.Found()
		s.Pass(6000 * ms)
		c := w.NewClient(from)
		for range 300 {
			s.G = w.AddGroup("kv", call.Strict)
			c.Must(s.Put(), from, sim.ProgressWithin)
		}
		s.Pass(1000 * ms)
		for _, g := range w.Groups {
			to.Process.Post(func() { to.Process.Node.Approach(g.Group, c.Tokens[g], call.Caller{}) })
		}
		s.Pass(5000 * ms)
		for _, g := range w.Groups {
			if info, _ := w.Inspect(to, g); w.ByName[info.Owner].Metro != to.Metro {
				w.Failf("%s was left behind on %s", g, info.Owner)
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
		w := sim.NewWorld(sim.Calm(sim.SmallCity(city.Far, 1, 3, 6, 2)), rand.New(rand.NewPCG(1, 1)), nil)
		s, entry := &stage.Stage{World: w}, w.ByName["e3"]
		failure := w.Try(func() {
			w.Found()
			s.Pass(6000 * ms)
			c := w.NewClient(entry)
			s.G = w.AddGroup("kv", call.Strict)
			c.Must(s.Put(), entry, sim.ProgressWithin)
			before, _ := w.Inspect(entry, s.G)
			for _, m := range w.Machines {
				if !alone || m.Name == before.Owner {
					m.DiskLag = 60 * ms
				}
			}
			for range 500 {
				c.Must(s.Put(), entry, sim.ProgressWithin)
			}
			after, _ := w.Inspect(entry, s.G)
			shed := after.Moves == 1 && after.RecentMoves[0].Reason == placement.ReasonShed
			if alone && !shed || !alone && after.Moves > 0 {
				w.Failf("alone %v: moves %v", alone, after.RecentMoves)
			}
		})
		if failure != "" {
			t.Error(failure)
		}
	}
}

func TestABusyGroupReplacesTwoSilentVotersBeforeItsNextCall(t *testing.T) {
	t.Parallel()
	w := sim.NewWorld(sim.Calm(sim.SmallCity(city.Far, 1, 3, 8, 2)), rand.New(rand.NewPCG(1, 1)), nil)
	s, entry := &stage.Stage{World: w}, w.ByName["e4"]
	failure := w.Try(func() {
		w.Found()
		s.Pass(6000 * ms)
		c := w.NewClient(entry)
		s.G = w.AddGroup("kv", call.Strict)
		for range 20 {
			c.Must(s.Put(), entry, sim.ProgressWithin)
		}
		before, _ := w.Inspect(entry, s.G)
		var silent []*sim.Machine
		for _, name := range before.Replicas {
			if m := w.ByName[name]; m.Kind == member.Edge && name != before.Owner && len(silent) < 2 {
				silent = append(silent, m)
			}
		}
		s.Isolate(silent...)
		s.Pass(3000 * ms)
		if after, _ := w.Inspect(entry, s.G); slices.Equal(after.Replicas, before.Replicas) {
			w.Failf("still on %v", after.Replicas)
		}
	})
	if failure != "" {
		t.Fatal(failure)
	}
}

func TestNoCallGetsAheadOfAHandoff(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		entry := sim.Pick(s.Rand, s.Owner, s.C)
		s.MustServe(entry, s.Owner)
		free := s.Once(s.Owner.StallDisk())
		s.Begin(entry, s.Put())
		s.Pass(10 * ms)
		s.Voter(s.G, s.A, s.Owner, s.B)
		s.Pass(400 * ms) // the handoff now waits for the write's sync
		early := stage.Link(stage.Anyone, s.A, true, []wire.Kind{wire.Call})
		lift := s.Once(s.Sever(early))
		s.Begin(entry, s.Put())
		if s.Pass(20 * ms); len(early.Held) > 0 {
			s.Failf("a call from %s went to the next owner before the group did", entry.Name)
		}
		lift()
		free()
		s.Pass(100 * ms)
		s.MustServe(entry, s.A)
	}}.TakeAll(t)
}

func TestANewOwnerDoesNotWaitForItsOwnCallsToComeBack(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		deliver := s.Delay(s.Owner, s.A, wire.Handoff, func() { s.Voter(s.G, s.A, s.Owner, s.B) })
		s.Hold(s.A, s.Owner, wire.Call)
		var answered string
		s.Stranger().Attempt(s.Put(), s.A, time.Second, func(reply call.Reply) { answered = reply.Node })
		s.Pass(2 * ms)
		deliver()
		if s.Pass(40 * ms); answered != s.A.Name {
			s.Failf("the call was answered by %q", answered)
		}
	}}.TakeAll(t)
}

func TestARefusalAtANewOwnerStillSaysThatNothingWasApplied(t *testing.T) {
	t.Parallel()
	stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		first, clashing := s.Put(), s.Put()
		s.Stranger().Must(first, s.Owner, time.Second)
		clashing.ID = first.ID
		deliver := s.Delay(s.Owner, s.A, wire.Handoff, func() { s.Voter(s.G, s.A, s.Owner, s.B) })
		lift := s.Hold(s.A, s.Owner, wire.Call)
		var refusal *call.Error
		s.Stranger().Attempt(clashing, s.A, time.Second, func(reply call.Reply) { refusal = reply.Err })
		s.Pass(2 * ms)
		deliver()
		s.Pass(40 * ms)
		lift()
		if s.Pass(100 * ms); refusal == nil || refusal.MaybeApplied {
			s.Failf("the refusal is %#v", refusal)
		}
	}}.TakeAll(t)
}
