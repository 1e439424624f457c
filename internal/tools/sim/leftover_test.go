package sim

import (
	"testing"
	"time"

	"tagalong/internal/wire"
)

// In these stories a voter goes on believing in an owner that is no more.
func TestBeliefInAFormerOwnerEnds(t *testing.T) {
	t.Parallel()
	for _, s := range []story{
		{"a deposed owner is enlisted in vain before it is released", strict, func(s *stage) {
			// Only the new owner is asked: the old one would learn from its own attempt that it is deposed.
			reconfigure := func(third *machine) {
				p := s.a.process
				p.post(func() { p.node.Reconfigure(s.g.Group, []string{s.a.Name, s.b.Name, third.Name}) })
			}
			deaf := s.drop(anyone, s.owner, wire.Prepare, wire.Update, wire.Release)
			s.a.campaign(s.g)
			s.pass(time.Second)
			reconfigure(s.c)
			s.pass(2 * time.Second)
			reconfigure(s.owner)
			s.pass(time.Second)
			s.a.crash()
			s.pass(500 * ms)
			s.a.start()
			s.pass(500 * ms)
			deaf()
			// A call through the old owner would tell it the news, so none is made.
			s.await(progressWithin, func() string { return s.needlessVoter(s.g, []string{s.a.Name, s.b.Name, s.c.Name}) })
		}, nil},

		{"the news that a voter is needless is lost with the teller's disk", strict, func(s *stage) {
			reconfigure := func(at *machine, voters ...string) {
				p := at.process
				p.post(func() { p.node.Reconfigure(s.g.Group, voters) })
				s.pass(2 * time.Second)
			}
			deaf := s.drop(anyone, s.owner, wire.Prepare, wire.Update, wire.Release)
			s.a.campaign(s.g)
			s.pass(time.Second)
			// The teller is a node that the old owner doesn't know to have a voter, so its loss starts no repair there.
			reconfigure(s.a, s.c.Name, s.b.Name, s.owner.Name)
			reconfigure(s.c, s.c.Name, s.b.Name, s.d.Name)
			reconfigure(s.c, s.d.Name, s.b.Name, s.a.Name)
			s.c.replaceDisk(newDisk())
			deaf()
			s.c.start()
			s.await(progressWithin, func() string { return s.needlessVoter(s.g, []string{s.d.Name, s.b.Name, s.a.Name}) })
		}, nil},

		{"the owner comes back empty, and its heir is behind", strict, func(s *stage) {
			rejoin := s.isolate(s.owner)
			s.a.campaign(s.g)
			s.pass(time.Second)
			s.do(s.a, s.put())
			s.a.replaceDisk(newDisk())
			s.a.start()
			s.pass(3 * time.Second)
			// A call from another entry would have the voter that is ahead stand unasked, so those are held too.
			nudges := link(s.owner, s.b, true, []wire.Kind{wire.Nudge})
			s.once(s.sever(nudges))
			s.hold(s.owner, s.b, wire.Call)
			rejoin()
			s.await(progressWithin, func() string {
				if _, _ = s.inspect(s.b, s.g); len(nudges.held) == 0 {
					return "the heir never asks the voter that is ahead to stand"
				}
				return ""
			})
		}, nil},
	} {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			for seed := uint64(1); seed <= *takes; seed++ {
				if failure := s.take(seed); failure != "" {
					t.Fatalf("take %d: %s", seed, failure)
				}
			}
		})
	}
}
