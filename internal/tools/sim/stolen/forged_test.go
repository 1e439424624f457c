package stolen

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/session"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

func TestAMadeUpRouteLeavesNoMarkOnItsEntry(t *testing.T) {
	t.Parallel()
	s := stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		verdicts := func() uint64 { return sim.Ask(s.C.Process, (*node.Node).Status).Counters.Verdicts }
		before := verdicts()
		// A call that goes unanswered makes its entry probe the owner that it was told of.
		s.After(time.Second, s.B.Pause())
		for i := range member.ID(50) {
			r := s.Dump()
			r.Forged = (&session.Token{Route: session.Route{Epoch: 1 << 40, Owner: 1 + i, Voters: []member.ID{member.IDOf(s.B.Name)}}}).String()
			s.Stranger().Attempt(r, s.C, time.Second, func(call.Reply) {})
		}
		if s.Pass(3 * time.Second); verdicts() > before+1 {
			s.Failf("%s gave %d verdicts, and one node was out", s.C.Name, verdicts()-before)
		}
	}}
	if failure := s.Take(1); failure != "" {
		t.Fatal(failure)
	}
}
