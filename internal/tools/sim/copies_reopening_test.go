package sim

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/wire"
)

var _ = copiesStories.tell(
	story{"a site is cut off a second after a delete has been refused", causal, func(s *stage) {
		g := s.asideAt(s.c, s.d)
		s.drop(anyone, s.d, wire.Flush)
		if g.delete() == nil {
			s.failf("the group is deleted beside an open stream")
		}
		s.pass(time.Second)
		s.isolate(s.c)
		g.addLocally(s.c)
	}, []string{"a closed site waits for its next renewal"}},

	story{"a site is cut off just as it finds that it is far", causal, func(s *stage) {
		g := s.asideAt(s.c)
		s.slowRadio()
		s.pass(5 * time.Second)
		s.mustWork(g.callWith("", s.c, "jot", `{"key":"jotted"}`, "").Err)
		s.isolate(s.c)
		s.pass(3 * time.Second)
		g.addLocally(s.c)
	}, []string{"a site ends its stream to get buddies"}},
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
