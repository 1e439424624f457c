package outages

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

var _ = Stories.Tell(
	stage.Story{Name: "a voter dies while it is asked to confirm a copy's renewal", Kind: stage.Bounded, Play: func(s *stage.Stage) {
		s.UseCopy(s.D)
		s.Pass(2 * time.Second)
		read := call.Request{Group: s.G.Group, Method: "dump", Argument: []byte("{}")}
		voter := sim.Pick(s.Rand, s.A, s.B)
		s.Drop(s.Owner, voter, wire.Update)
		for asked := stage.Status(s.Owner).Messages["call"]; stage.Status(s.Owner).Messages["call"] == asked; {
			s.Pass(ms)
		}
		voter.Crash()
		for range 60 {
			if reply := s.CallAt(s.D, read); reply.Node != s.D.Name {
				s.Failf("the copy's proof ran out: a read was answered by %q, with the error %v", reply.Node, reply.Err)
			}
			s.Pass(50 * ms)
		}
		voter.Start()
	}},
)
