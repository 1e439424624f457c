package disks

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/catalog"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(
	stage.Story{Name: "two voters run on behind a cut, are given up, and restart after their group is recovered", Kind: stage.Strict, Play: func(s *stage.Stage) {
		g := countOn(s, call.Strict, s.Owner, s.A, s.B)
		lift := s.Isolate(s.Owner, s.A)
		s.WriteOff(s.Owner, s.A)
		mustRecover(s, g.Group, service.Recovery{}, service.WasRecovered, "")
		s.AddOne(g, s.B)
		s.MustNotServe(g, s.Owner, s.A)
		s.RestartCleanly(s.Owner)
		s.RestartCleanly(s.A)
		s.Pass(3 * time.Second)
		s.MustNotServe(g, s.Owner, s.A)
		lift()
		s.Reinstate(s.Owner, s.A)
	}, Catches: []string{"an edge owns groups with no regional's word", "a recovery follows a removal at once"}},

	stage.Story{Name: "two voters run on behind a cut with a regional, and are given up", Kind: stage.Strict, Play: func(s *stage.Stage) {
		g, regional := countOn(s, call.Strict, s.Owner, s.A, s.B), s.ByName["r2"]
		lift := s.Isolate(s.Owner, s.A, regional)
		s.WriteOff(s.Owner, s.A)
		mustRecover(s, g.Group, service.Recovery{}, service.NotRecovered, "r2 gave no answer")
		lift()
		s.Pass(3 * time.Second)
		mustRecover(s, g.Group, service.Recovery{}, service.WasRecovered, "")
		s.Reinstate(s.Owner, s.A)
	}, Catches: []string{"a recovery does without a silent regional"}},

	stage.Story{Name: "two voters are given up with a regional, which only the operator knows to be off", Kind: stage.Strict, Play: func(s *stage.Stage) {
		g := countOn(s, call.Strict, s.Owner, s.A, s.B)
		s.LoseForGood(s.ByName["r2"])
		s.Pass(5 * time.Second)
		s.LoseForGood(s.Owner, s.A)
		s.RestartCleanly(s.ByName["r1"])
		s.Pass(5 * time.Second)
		mustRecover(s, g.Group, service.Recovery{}, service.NotRecovered, "r2 was given up")
		mustRecover(s, g.Group, service.Recovery{Force: true}, service.WasRecovered, "")
	}, Catches: []string{"a recovery takes a given-up regional for dead"}},

	stage.Story{Name: "a group moves behind a cut, and is recovered from the voters that it has left", Kind: stage.Strict, Play: func(s *stage.Stage) {
		g := countOn(s, call.Strict, s.Owner, s.A, s.B)
		lift := s.Isolate(s.Owner, s.A, s.C, s.D)
		s.Voter(g.TrackedGroup, s.C, s.D, s.Owner)
		s.Pass(5 * time.Second)
		s.WriteOff(s.Owner, s.A)
		mustRecover(s, g.Group, service.Recovery{}, service.WasRecovered, "")
		s.AddOne(g, s.B)
		s.Pass(20*time.Second + s.UpTo(time.Second))
		lift()
		mustNotReadOld(s, g)
		s.Reinstate(s.Owner, s.A)
	}, Catches: []string{"a group that moved behind a cut is served unpublished"}},

	stage.Story{Name: "a group moves behind a cut to three nodes that are all kept, and is recovered", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.AddRegional("r4", "r4", s.Owner.Metro)
		g, regional := countOn(s, call.Strict, s.Owner, s.A, s.B), s.ByName["r2"]
		lift := s.Isolate(s.Owner, s.A, s.C, s.D, regional)
		s.Voter(g.TrackedGroup, s.C, s.D, regional)
		s.Pass(5 * time.Second)
		liftRegional := s.Isolate(regional)
		s.WriteOff(s.Owner, s.A)
		mustRecover(s, g.Group, service.Recovery{Force: true}, service.WasRecovered, "")
		s.AddOne(g, s.B)
		s.Pass(20*time.Second + s.UpTo(10*time.Second))
		lift()
		liftRegional()
		mustNotReadOld(s, g)
		s.AddOne(g, s.C)
		s.Reinstate(s.Owner, s.A)
	}, Catches: []string{"a later generation's entry counts as a publication"}},

	stage.Story{Name: "a group moves behind a cut, is recovered, and then reaches only one regional", Kind: stage.Strict, Play: func(s *stage.Stage) {
		g := countOn(s, call.Strict, s.Owner, s.A, s.B)
		regional := s.AddRegional("r4", "r4", s.Owner.Metro)
		s.Pass(5 * time.Second)
		lift := s.Isolate(s.Owner, s.A, s.C, s.D)
		s.Voter(g.TrackedGroup, s.C, s.D, s.Owner)
		s.Pass(5 * time.Second)
		s.WriteOff(s.Owner, s.A)
		mustRecover(s, g.Group, service.Recovery{}, service.WasRecovered, "")
		s.AddOne(g, s.B)
		lift()
		lift = s.Isolate(s.Owner, s.A, s.C, s.D, regional)
		mustNotReadOld(s, g)
		s.Sleep(catalog.TenureOver)
		mustNotReadOld(s, g)
		lift()
		s.Reinstate(s.Owner, s.A)
	}},

	stage.Story{Name: "a group moves behind a cut, is recovered, and then reaches the root for minutes and not the directory", Kind: stage.Strict, Play: func(s *stage.Stage) {
		g := countOn(s, call.Strict, s.Owner, s.A, s.B)
		entry := fiveEdges(s)[4]
		s.AddOne(g, entry)
		s.Pass(time.Second)
		lift := s.Isolate(s.Owner, s.A, s.C, s.D, entry)
		s.Voter(g.TrackedGroup, s.C, s.D, s.Owner)
		s.Pass(5 * time.Second)
		read := countOf(g)
		seen := s.CallAt(entry, read)
		s.MustWork(seen.Err)
		read.Session = seen.Session // whose route leads to the old owner
		s.WriteOff(s.Owner, s.A)
		mustRecover(s, g.Group, service.Recovery{}, service.WasRecovered, "")
		s.AddOne(g, s.B)
		mend := losePublications(s, g.Group, s.Machines...)
		lift()
		s.Pass(5 * time.Second)
		for _, m := range []*sim.Machine{s.C, s.D} { // as a real node does each minute
			s.MustWork(s.Command(m, func(at *node.Node, done func(*call.Error)) { at.RefreshCatalog(time.Second, done) }))
		}
		s.Pass(catalog.Tenure + 20*time.Second)
		for _, m := range []*sim.Machine{entry, s.C, s.D} {
			if reply := s.CallAt(m, read); reply.Err == nil && reply.Version < g.Version {
				s.Failf("%s answers from version %d, after %d", reply.Node, reply.Version, g.Version)
			}
		}
		mend()
		s.Reinstate(s.Owner, s.A)
	}, Catches: []string{"a move that stays unpublished is trusted in the end"}},

	stage.Story{Name: "a group moves to edges that only one regional reaches, and the voters that it has left are given up", Kind: stage.Strict, Play: func(s *stage.Stage) {
		g := countOn(s, call.Strict, s.Owner, s.A, s.B)
		regional, beyond := s.AddRegional("r4", "r4", s.Owner.Metro), []*sim.Machine{s.Owner, s.A, s.C, s.D}
		s.Pass(5 * time.Second)
		mend := losePublications(s, g.Group, regional)
		lift := s.Sever(&sim.Cut{Blocks: func(from, to *sim.Machine) bool {
			bridged := from == regional && (to == s.C || to == s.D) || to == regional && (from == s.C || from == s.D)
			return !bridged && slices.Contains(beyond, from) != slices.Contains(beyond, to)
		}})
		s.Voter(g.TrackedGroup, s.C, s.D, s.Owner)
		s.Pass(5 * time.Second)
		s.WriteOff(s.Owner, s.A)
		s.Pass(time.Minute) // in which the group takes that regional for the voter that it has lost
		mustRecover(s, g.Group, service.Recovery{}, service.NotRecovered, "may hold later writes")
		mend()
		lift()
		s.Reinstate(s.Owner, s.A)
	}},

	stage.Story{Name: "a group sends a message behind a cut, moves, and is recovered without it", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Demand("deploy", sim.Deployment("post", 0))
		sender, receiver, own := stage.Sender, stage.Named("post", "receiver"), s.G
		s.SettleOn(s.Regionals("r1", "r2", "r3")...)
		for _, g := range []call.Group{receiver, sender} {
			s.MustWork(s.CallAt(s.B, stage.Invoking(g, "send", `{"key":"receiver"}`, "")).Err)
		}
		s.G = &sim.TrackedGroup{Group: receiver, Level: call.Strict}
		s.SettleOn(s.Regionals("r1", "r2", "r3")...)
		s.G = &sim.TrackedGroup{Group: sender, Level: call.Strict}
		s.SettleOn(s.Owner, s.A, s.B)
		lift := s.Isolate(s.Owner, s.A, s.C, s.D)
		s.Voter(s.G, s.C, s.D, s.Owner)
		s.G = own
		s.Pass(5 * time.Second)
		s.MustWork(s.CallAt(s.C, stage.Invoking(sender, "send", `{"key":"receiver"}`, "")).Err)
		s.WriteOff(s.Owner, s.A)
		mustRecover(s, sender, service.Recovery{}, service.WasRecovered, "")
		s.Pass(s.UpTo(20 * time.Second))
		lift()
		s.Pass(20 * time.Second)
		if got := s.CallAt(s.B, stage.Invoking(receiver, "audit", `{}`, "")); !strings.Contains(string(got.Result), `"got/sender":1,`) {
			s.Failf("the sender has gone on without its second message, and the receiver has %s, %v", got.Result, got.Err)
		}
		s.Reinstate(s.Owner, s.A)
	}, Catches: []string{"a group that may have been recovered sends its messages"}},

	stage.Story{Name: "an owner loses only its links to the regionals", Kind: stage.Strict, Play: func(s *stage.Stage) {
		g := countOn(s, call.Strict, s.Owner, s.A, s.B)
		for _, regional := range s.Regionals("r1", "r2", "r3") {
			s.Drop(s.Owner, regional)
			s.Drop(regional, s.Owner)
		}
		s.Pass(catalog.Tenure + time.Second)
		for _, entry := range []*sim.Machine{s.A, s.Owner, s.C} {
			s.AddOne(g, entry)
		}
	}},

	stage.Story{Name: "edges go on for as long as they reach one regional, and for minutes with none", Kind: stage.Strict, Play: func(s *stage.Stage) {
		g := countOn(s, call.Strict, s.Owner, s.A, s.B)
		lift := s.Isolate(s.Regionals("r2", "r3")...)
		s.Sleep(2 * catalog.Tenure)
		s.AddOne(g, s.Owner)
		lift()
		lift = s.Isolate(s.Regionals("r1", "r2", "r3")...)
		s.Sleep(catalog.Tenure / 2)
		s.AddOne(g, s.Owner)
		s.Sleep(catalog.Tenure / 2)
		if err := s.CallAt(s.Owner, s.AddRequest(g)).Err; err == nil || err.MaybeApplied || !strings.Contains(err.Detail, "has reached no regional") {
			s.Failf("a write gets %v", err)
		}
		lift()
		s.AddOne(g, s.Owner)
	}},
)

// losePublications has some machines lose the frames that name a group's shard of the directory.
func losePublications(s *stage.Stage, g call.Group, at ...*sim.Machine) (mend func()) {
	shard := []byte(directory.Parent(state.GroupOf(g)))
	s.Net.Loses = func(to *sim.Machine, frame []byte) bool {
		return slices.Contains(at, to) && bytes.Contains(frame, shard)
	}
	return s.Once(func() { s.Net.Loses = nil })
}

func countOf(g *sim.Counted) call.Request { return stage.Invoking(g.Group, "count", stage.CountN, "") }

// mustNotReadOld calls the edges to which the group had moved.
func mustNotReadOld(s *stage.Stage, g *sim.Counted) {
	saved := g.Version
	for range 200 { // it is a race with the news of the recovery
		s.Pass(10 * ms)
		s.Send(sim.Pick(s.Rand, s.C, s.D), countOf(g), func(reply call.Reply) {
			if reply.Err == nil && reply.Version < saved {
				s.Failf("%s answers from version %d, after %d", reply.Node, reply.Version, saved)
			}
		})
	}
}
