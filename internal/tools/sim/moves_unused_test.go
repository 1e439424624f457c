package sim

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
)

var _ = movesStories.tell(
	story{"an export begins no group, and finds one that is unlisted", strict, func(s *stage) {
		export := func() *call.Error {
			return s.command(s.d, func(n *node.Node, done func(*call.Error)) {
				n.Export(s.g.Group, func(_ []byte, err *call.Error) { done(err) })
			})
		}
		voters := s.spareOnThree()
		if err := export(); err == nil || err.Code != call.NotFound {
			s.failf("the export of an unused name gave %v", err)
		}
		lift := s.hush(voters...)
		s.do(s.owner, s.put())
		s.after(300*ms, lift)
		if err := export(); err != nil {
			s.failf("the export of a group that has answered gave %v", err)
		}
	}, nil},

	story{"a node that is cut off is asked to watch a write", strict, func(s *stage) {
		watch := call.Request{Group: s.g.Group, Method: "put", Watch: true, Timeout: time.Second}
		if err := s.callAt(s.c, watch).Err; err == nil || err.Code != call.BadRequest {
			s.failf("in reach, it gave %v", err)
		}
		s.isolate(s.c) // so a deploy may have turned the method into a read
		if err := s.callAt(s.c, watch).Err; err == nil || err.Code != call.NoQuorum {
			s.failf("cut off, it gave %v", err)
		}
	}, nil},
)
