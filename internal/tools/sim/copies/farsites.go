package copies

import (
	"bytes"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// delayPushes keeps a site's calls from the owner for less time than it takes to lose that.
func delayPushes(s *stage.Stage, m *sim.Machine) { s.After(600*ms, s.Hold(m, stage.Anyone, wire.Call)) }

var _ = Stories.Tell(
	stage.Story{Name: "another call comes under a used ID to a far site", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := s.FarAt(s.C)
		s.MustWork(g.CallWith("", s.Owner, "put", putCause, idOf("used")).Err)
		s.MustGet(call.Conflict, g.CallWith("", s.C, "put", putEffect, idOf("used")))
	}},

	stage.Story{Name: "a write that reads comes to a far site whose copy is behind", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := s.FarAt(s.C)
		g.Add(s.Owner)
		if reply := g.CallWith("", s.C, "add", `{"key":"n","n":1}`, ""); !bytes.Contains(reply.Result, []byte(`"count":3`)) {
			s.Failf("the third add gives %s, %v", reply.Result, reply.Err)
		}
	}},
)
