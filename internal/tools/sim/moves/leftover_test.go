package moves

import (
	"testing"
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// In these stories a voter goes on believing in an owner that is no more.
func TestBeliefInAFormerOwnerEnds(t *testing.T) {
	t.Parallel()
	for _, s := range []stage.Story{
		{Name: "a deposed owner is enlisted in vain before it is released", Kind: stage.Strict, Play: func(s *stage.Stage) {
			// Only the new owner is asked: the old one would learn from its own attempt that it is deposed.
			reconfigure := func(third *sim.Machine) {
				p := s.A.Process
				p.Post(func() { p.Node.Reconfigure(s.G.Group, []string{s.A.Name, s.B.Name, third.Name}) })
			}
			deaf := s.Drop(stage.Anyone, s.Owner, wire.Prepare, wire.Update, wire.Release)
			s.A.Campaign(s.G)
			s.Pass(time.Second)
			reconfigure(s.C)
			s.Pass(2 * time.Second)
			reconfigure(s.Owner)
			s.Pass(time.Second)
			s.A.Crash()
			s.Pass(500 * ms)
			s.A.Start()
			s.Pass(500 * ms)
			deaf()
			// A call through the old owner would tell it the news, so none is made.
			s.Await(sim.ProgressWithin, func() string { return s.NeedlessVoter(s.G, []string{s.A.Name, s.B.Name, s.C.Name}) })
		}},

		{Name: "the news that a voter is needless is lost with the teller's disk", Kind: stage.Strict, Play: func(s *stage.Stage) {
			reconfigure := func(at *sim.Machine, voters ...string) {
				p := at.Process
				p.Post(func() { p.Node.Reconfigure(s.G.Group, voters) })
				s.Pass(2 * time.Second)
			}
			deaf := s.Drop(stage.Anyone, s.Owner, wire.Prepare, wire.Update, wire.Release)
			s.A.Campaign(s.G)
			s.Pass(time.Second)
			// The teller is a node that the old owner doesn't know to have a voter, so its loss starts no repair there.
			reconfigure(s.A, s.C.Name, s.B.Name, s.Owner.Name)
			reconfigure(s.C, s.C.Name, s.B.Name, s.D.Name)
			reconfigure(s.C, s.D.Name, s.B.Name, s.A.Name)
			s.C.ReplaceDisk(sim.NewDisk())
			deaf()
			s.C.Start()
			s.Await(sim.ProgressWithin, func() string { return s.NeedlessVoter(s.G, []string{s.D.Name, s.B.Name, s.A.Name}) })
		}},

		{Name: "the owner comes back empty, and its heir is behind", Kind: stage.Strict, Play: func(s *stage.Stage) {
			rejoin := s.Isolate(s.Owner)
			s.A.Campaign(s.G)
			s.Pass(time.Second)
			s.Do(s.A, s.Put())
			s.A.ReplaceDisk(sim.NewDisk())
			s.A.Start()
			s.Pass(3 * time.Second)
			// A call from another entry would have the voter that is ahead stand unasked, so those are held too.
			nudges := stage.Link(s.Owner, s.B, true, []wire.Kind{wire.Nudge})
			s.Once(s.Sever(nudges))
			s.Hold(s.Owner, s.B, wire.Call)
			rejoin()
			s.Await(sim.ProgressWithin, func() string {
				if _, _ = s.Inspect(s.B, s.G); len(nudges.Held) == 0 {
					return "the heir never asks the voter that is ahead to stand"
				}
				return ""
			})
		}},
	} {
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			for seed := uint64(1); seed <= *stage.Takes; seed++ {
				if failure := s.Take(seed); failure != "" {
					t.Fatalf("take %d: %s", seed, failure)
				}
			}
		})
	}
}
