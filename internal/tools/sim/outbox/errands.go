package outbox

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// ask has the owner make a request, whatever it knows of the catalog.
func (s *store) ask() {
	s.MustWork(s.CallAt(s.Owner, stage.Invoking(s.G.Group, "ask", "{}", "")).Err)
}

var _ = Stories.Tell(
	stage.Story{Name: "a late copy of an errand reaches its regional after the next request is done", Kind: stage.Posting, Play: atStore(func(s *store) {
		openStore(s.Stage)
		s.ask()
		s.awaitResponses(1, sim.ProgressWithin)
		deliver := s.Delay(s.Owner, gateway(s.Stage), wire.Call, s.ask)
		s.awaitResponses(2, sim.ProgressWithin)
		s.ask()
		s.awaitResponses(3, sim.ProgressWithin)
		deliver()
		if s.Pass(3 * time.Second); len(slices.Compact(slices.Clone(s.order))) != 3 {
			s.Failf("the service has had %v", s.order)
		}
	}), Catches: []string{"a request leaves without its group's word"}},

	stage.Story{Name: "a new request leaves before its owner hears that the endpoint has been named", Kind: stage.Posting, Play: atStore(func(s *store) {
		deployBusyPost(s.Stage)
		s.ask()
		s.BackOff()
		listed, _ := s.Review(service.Review{})
		hear := s.Drop(stage.Anyone, s.Owner, wire.Changes)
		nameStore(s.Stage, 0)
		s.ask()
		s.Pass(time.Second)
		hear()
		if s.awaitResponses(2, sim.ProgressWithin); s.order[0] != listed.Failed[0].Argument {
			s.Failf("the service has had %v", s.order)
		}
	}), Catches: []string{"a request leaves for an owner that is behind"}},

	stage.Story{Name: "a regional hears from a request's group, but not of a restore", Kind: stage.Posting, Play: atStore(func(s *store) {
		openStore(s.Stage)
		s.Drop(stage.Anyone, gateway(s.Stage), wire.Changes)
		for _, m := range s.AllOf(member.Regional) {
			s.Drop(m, gateway(s.Stage), wire.Answer, wire.Offer)
		}
		s.BeginRestore()
		s.Pass(time.Second)
		s.ask()
		s.Pass(2 * time.Second)
		s.mustHaveSent(0)
		s.Heal()
		nameStore(s.Stage, s.RaiseBarrier(1))
		s.awaitResponses(1, sim.ProgressWithin)
	}), Catches: []string{"a request leaves by a regional that is behind"}},

	stage.Story{Name: "a group's word takes over a second to reach its regional", Kind: stage.Posting, Play: atStore(func(s *store) {
		openStore(s.Stage)
		s.Net.Lag = func(_, _ *sim.Machine, _ int) time.Duration { return 270 * ms }
		s.Pass(10 * time.Second)
		s.ask()
		s.awaitResponses(1, sim.ProgressWithin)
		s.Net.Lag = nil
	}), Catches: []string{"a slow group never confirms its request"}},

	stage.Story{Name: "a group is deleted just after a wake has counted its message", Kind: stage.Posting, Play: func(s *stage.Stage) {
		to, from := s.AddReceiver(), stage.Named("post", "brief")
		hold := func(d time.Duration) {
			s.Demand("hold", func(n *node.Node, done func(*call.Error)) { n.HoldMessages(from, d, done) })
		}
		counted := func() bool {
			return slices.ContainsFunc(s.Machines, func(m *sim.Machine) bool { return stage.Status(m).Waiting != nil })
		}
		deployBusyPost(s)
		s.Write(from, "keep", sim.Argument{})
		hold(time.Hour)
		s.Write(from, "give", sim.Argument{Key: to.Name, N: 1})
		if !s.Within(5*time.Second, counted) {
			s.Failf("the message isn't counted")
		}
		hold(0)
		if s.Demand("delete", func(n *node.Node, done func(*call.Error)) { n.Delete(from, done) }); counted() {
			s.Failf("a message that has run is still counted")
		}
	}},
)
