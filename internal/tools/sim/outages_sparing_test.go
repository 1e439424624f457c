package sim

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

var _ = outagesStories.tell(
	story{"a voter dies while it is asked to confirm a copy's renewal", bounded, func(s *stage) {
		s.useCopy(s.d)
		s.pass(2 * time.Second)
		read := call.Request{Group: s.g.Group, Method: "dump", Argument: []byte("{}")}
		voter := pick(s.rand, s.a, s.b)
		s.drop(s.owner, voter, wire.Update)
		for asked := s.owner.status().Messages["call"]; s.owner.status().Messages["call"] == asked; {
			s.pass(ms)
		}
		voter.crash()
		for range 60 {
			if reply := s.callAt(s.d, read); reply.Node != s.d.Name {
				s.failf("the copy's proof ran out: a read was answered by %q, with the error %v", reply.Node, reply.Err)
			}
			s.pass(50 * ms)
		}
		voter.start()
	}, nil},
)
