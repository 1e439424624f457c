package sim

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/session"
)

func TestAMadeUpRouteLeavesNoMarkOnItsEntry(t *testing.T) {
	t.Parallel()
	s := story{kind: strict, play: func(s *stage) {
		verdicts := func() uint64 { return ask(s.c.process, (*node.Node).Status).Counters.Verdicts }
		before := verdicts()
		// A call that goes unanswered makes its entry probe the owner that it was told of.
		s.after(time.Second, s.b.pause())
		for i := range member.ID(50) {
			r := s.dump()
			r.forged = (&session.Token{Route: session.Route{Epoch: 1 << 40, Owner: 1 + i, Voters: []member.ID{member.IDOf(s.b.Name)}}}).String()
			s.stranger().attempt(r, s.c, time.Second, func(call.Reply) {})
		}
		if s.pass(3 * time.Second); verdicts() > before+1 {
			s.failf("%s gave %d verdicts, and one node was out", s.c.Name, verdicts()-before)
		}
	}}
	if failure := s.take(1); failure != "" {
		t.Fatal(failure)
	}
}
