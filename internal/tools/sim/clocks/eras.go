package clocks

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

var _ = Stories.Tell(
	stage.Story{Name: "a group has seen a time that no node keeps any more", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := stage.NewAuction(s)
		stage.Leap(s.Owner, 7*time.Second)
		s.KeepsItsTime(a, func() { s.Demand("move", stage.Moving(a.Name, s.A)) })
		s.Jump(0)
	}, Catches: []string{"a group goes back with no operator"}},

	stage.Story{Name: "a group that has gone back moves to a node that has yet to hear of the jump", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := stage.NewAuction(s)
		s.Jump(time.Hour)
		a.Call(s.Owner, "now", sim.Argument{})
		s.Drop(stage.Anyone, s.A, wire.Changes)
		for _, m := range s.AllOf(member.Regional) {
			s.Drop(m, s.A, wire.Pong)
		}
		sim.SetClocks(s.Machines, 0)
		if err := s.Command(s.B, (*node.Node).AcceptClocks); err != nil {
			s.Failf("accepting the clocks fails: %v", err)
		}
		s.Pass(4 * time.Second)
		a.Call(s.Owner, "start", stage.TenMinutes)
		s.A.Campaign(&sim.TrackedGroup{Group: a.Name, Level: call.Strict})
		s.Pass(100 * ms)
		mustNotEnd(a, s.A)
	}, Catches: []string{"a node that has missed a jump serves the groups that have made it"}},

	stage.Story{Name: "a group with no era moves to a node that has been frozen, and later goes back with the clocks", Kind: stage.Strict, Play: func(s *stage.Stage) {
		a := stage.NewAuction(s)
		s.Demand("move", stage.Moving(a.Name, s.A))
		hear := s.Drop(stage.Anyone, s.A, wire.Ping, wire.Pong) // both tell the time
		s.Freeze(s.A, func() { s.Pass(20 * time.Second) }, false)
		seen := s.WallMillis()
		stage.Amend(s.A, a.Name, func(h *state.Header) { h.Time, h.TimeEra = seen, 0 }) // as an earlier release's owner would have handed it over
		s.Pass(ms)
		if after, err := a.Try(s.A, "now", sim.Argument{}, sim.Untold); err == nil && after.Now < seen {
			s.Failf("the time has gone back by %d ms", seen-after.Now)
		}
		hear()
		s.Jump(-time.Hour)
		a.Call(s.A, "now", sim.Argument{})
	}, Catches: []string{"a group goes back unasked"}},
)
