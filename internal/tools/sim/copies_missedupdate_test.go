package sim

import (
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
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

	story{"many calls overlap at a site that is far from the owner", causal, func(s *stage) {
		const writes, size = 500, 400
		g, sent := s.asideAt(s.c), 0
		s.net.lag = func(from, to *machine, bytes int) time.Duration {
			if from == s.owner && to == s.c {
				sent += bytes
				return 40 * ms
			}
			return 0
		}
		for range writes {
			req := invoking(g.Group, "put", putting("k", strings.Repeat("x", size)), s.timedID(0))
			s.c.process.post(func() { s.c.process.node.Call(req, func(reply call.Reply) { s.mustWork(reply.Err) }) })
			s.pass(4 * ms)
		}
		s.pass(time.Second)
		if s.net.lag = nil; sent > 8*size*writes {
			s.failf("the site is sent %d bytes for each write of %d", sent/writes, size)
		}
	}, []string{"answers repeat updates without limit"}},
)

func TestASiteThatMissesALargeUpdateServesItsSessionsWhenCutOff(t *testing.T) {
	t.Parallel()
	shows(t, "missed-update-strands-sessions", func(s *stage) error { return s.readAfterAMiss(putting("cause", strings.Repeat("x", 20_000))) })
}
