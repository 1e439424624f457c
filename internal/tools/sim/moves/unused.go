package moves

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(
	stage.Story{Name: "an export begins no group, and finds one that is unlisted", Kind: stage.Strict, Play: func(s *stage.Stage) {
		export := func() *call.Error {
			return s.Command(s.D, func(n *node.Node, done func(*call.Error)) {
				n.Export(s.G.Group, func(_ []byte, err *call.Error) { done(err) })
			})
		}
		voters := s.SpareOnThree()
		if err := export(); err == nil || err.Code != call.NotFound {
			s.Failf("the export of an unused name gave %v", err)
		}
		lift := s.Hush(voters...)
		s.Do(s.Owner, s.Put())
		s.After(300*ms, lift)
		if err := export(); err != nil {
			s.Failf("the export of a group that has answered gave %v", err)
		}
	}},

	stage.Story{Name: "a node that is cut off is asked to watch a write", Kind: stage.Strict, Play: func(s *stage.Stage) {
		watch := call.Request{Group: s.G.Group, Method: "put", Watch: true, Timeout: time.Second}
		if err := s.CallAt(s.C, watch).Err; err == nil || err.Code != call.BadRequest {
			s.Failf("in reach, it gave %v", err)
		}
		s.Isolate(s.C) // so a deploy may have turned the method into a read
		if err := s.CallAt(s.C, watch).Err; err == nil || err.Code != call.NoQuorum {
			s.Failf("cut off, it gave %v", err)
		}
	}},
)
