package copies

import (
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// readAfterAMiss has a site miss the update of a put, pass on the answer to another, and be cut off.
func readAfterAMiss(s *stage.Stage, missed string) error {
	g := s.AsideAt(s.C)
	s.Delay(s.Owner, s.C, wire.Update, func() { s.MustWork(g.CallWith("", s.Owner, "put", missed, "").Err) })
	s.Drop(s.C, s.Owner, wire.Ack)
	wrote := g.CallWith("", s.C, "put", putEffect, "")
	s.MustWork(wrote.Err)
	s.Isolate(s.C)
	s.Pass(3 * time.Second)
	return stage.Refused("a read", g.CallWith(wrote.Session, s.C, "count", stage.CountN, ""))
}

var _ = Stories.Tell(
	stage.Story{Name: "a site misses an update, and is cut off just after its next answer", Kind: stage.Causal, Play: func(s *stage.Stage) {
		if err := readAfterAMiss(s, putCause); err != nil {
			s.Failf("%v", err)
		}
	}, Catches: []string{"an answer's update follows the last one sent"}},

	stage.Story{Name: "many calls overlap at a site that is far from the owner", Kind: stage.Causal, Play: func(s *stage.Stage) {
		const writes, size = 500, 400
		g, sent := s.AsideAt(s.C), 0
		s.Net.Lag = func(from, to *sim.Machine, bytes int) time.Duration {
			if from == s.Owner && to == s.C {
				sent += bytes
				return 40 * ms
			}
			return 0
		}
		for range writes {
			req := stage.Invoking(g.Group, "put", stage.Putting("k", strings.Repeat("x", size)), s.TimedID(0))
			s.C.Process.Post(func() { s.C.Process.Node.Call(req, func(reply call.Reply) { s.MustWork(reply.Err) }) })
			s.Pass(4 * ms)
		}
		s.Pass(time.Second)
		if s.Net.Lag = nil; sent > 8*size*writes {
			s.Failf("the site is sent %d bytes for each write of %d", sent/writes, size)
		}
	}, Catches: []string{"answers repeat updates without limit"}},
)
