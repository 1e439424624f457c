package disks

import (
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/catalog"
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

// mustNotReadOld calls the edges to which the group had moved.
func mustNotReadOld(s *stage.Stage, g *sim.Counted) {
	saved := g.Version
	for range 200 { // it is a race with the news of the recovery
		s.Pass(10 * ms)
		s.Send(sim.Pick(s.Rand, s.C, s.D), call.Request{Group: g.Group, Method: "count", Argument: sim.Encode(sim.Argument{Key: "n"})}, func(reply call.Reply) {
			if reply.Err == nil && reply.Version < saved {
				s.Failf("%s answers from version %d, after %d", reply.Node, reply.Version, saved)
			}
		})
	}
}
