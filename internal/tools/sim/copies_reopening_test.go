package sim

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/wire"
)

func TestASiteThatIsCutOffBetweenTwoStreamsTakesLocalWrites(t *testing.T) {
	t.Parallel()
	shows(t, "cut-between-streams-stops-local-writes", func(s *stage) error {
		g := s.asideAt(s.c, s.d)
		s.drop(anyone, s.d, wire.Flush)
		s.owner.operate(func(at *node.Node, done func(*call.Error)) { at.Delete(g.Group, done) }, func(*call.Error) {})
		s.pass(200 * ms)
		s.isolate(s.c)
		s.pass(10 * time.Second)
		return refused("a write", g.callWith("", s.c, "put", putCause, ""))
	})
}

func TestASiteThatIsCutOffAsItReplacesABuddyTakesLocalWrites(t *testing.T) {
	t.Parallel()
	shows(t, "cut-amid-new-buddies-stops-local-writes", func(s *stage) error {
		g := s.farAt(s.c)
		s.drop(anyone, s.c, wire.Update)
		s.setStanding(member.Draining, s.d)
		defer s.setStanding(member.Active, s.d)
		s.pass(time.Second)
		s.isolate(s.c)
		s.pass(3 * time.Second)
		return refused("a write", g.callWith("", s.c, "put", putCause, ""))
	})
}
