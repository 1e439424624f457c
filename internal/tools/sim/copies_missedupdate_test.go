package sim

import (
	"testing"
	"time"

	"tagalong/internal/wire"
)

func TestASiteThatMissesAnUpdateServesItsSessionsWhenCutOff(t *testing.T) {
	t.Parallel()
	shows(t, "missed-update-strands-sessions", func(s *stage) error {
		g := s.asideAt(s.c)
		s.delay(s.owner, s.c, wire.Update, func() { s.mustWork(g.callWith("", s.owner, "put", putCause, "").Err) })
		s.drop(s.c, s.owner, wire.Ack)
		wrote := g.callWith("", s.c, "put", putEffect, "")
		s.mustWork(wrote.Err)
		s.isolate(s.c)
		s.pass(3 * time.Second)
		return refused("a read", g.callWith(wrote.Session, s.c, "count", countN, ""))
	})
}
