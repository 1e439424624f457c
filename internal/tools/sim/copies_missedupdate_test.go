package sim

import (
	"strings"
	"testing"
	"time"

	"tagalong/internal/wire"
)

// readAfterAMiss has a site miss the update of a put, pass on the answer to another, and be cut off.
func (s *stage) readAfterAMiss(missed string) error {
	g := s.asideAt(s.c)
	s.delay(s.owner, s.c, wire.Update, func() { s.mustWork(g.callWith("", s.owner, "put", missed, "").Err) })
	s.drop(s.c, s.owner, wire.Ack)
	wrote := g.callWith("", s.c, "put", putEffect, "")
	s.mustWork(wrote.Err)
	s.isolate(s.c)
	s.pass(3 * time.Second)
	return refused("a read", g.callWith(wrote.Session, s.c, "count", countN, ""))
}

var _ = copiesStories.tell(
	story{"a site misses an update, and is cut off just after its next answer", causal, func(s *stage) {
		if err := s.readAfterAMiss(putCause); err != nil {
			s.failf("%v", err)
		}
	}, []string{"an answer's update follows the last one sent"}},
)

func TestASiteThatMissesALargeUpdateServesItsSessionsWhenCutOff(t *testing.T) {
	t.Parallel()
	shows(t, "missed-update-strands-sessions", func(s *stage) error { return s.readAfterAMiss(putting("cause", strings.Repeat("x", 20_000))) })
}
