package sim

import (
	"testing"
	"time"

	"tagalong/internal/call"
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
