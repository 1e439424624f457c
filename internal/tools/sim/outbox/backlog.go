package outbox

import (
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// flood has a site take large writes, and gives the first reply that isn't from there.
func flood(g stage.Aside, at *sim.Machine, writes, size int) (reply call.Reply) {
	for range writes {
		reply = g.CallAt(at, stage.Invoking(g.Group, "put", `{"key":"k","value":"`+strings.Repeat("x", size)+`"}`, ""))
		if reply.Saved == 0 || reply.Node != at.Name {
			break
		}
	}
	return reply
}

var _ = Stories.Tell(stage.Story{Name: "a node's room for pending writes is taken by a group with no quorum", Kind: stage.Causal, Play: func(s *stage.Stage) {
	s.C.Crash()
	s.C.MemoryMiB = 128
	s.C.Start()
	s.SettleOn(s.ByName["r1"], s.D, s.ByName["r2"])
	g := s.AsideAt(s.C)
	s.UseCopy(s.C)
	s.Isolate(s.Owner)
	s.Isolate(s.B)
	if reply := flood(g, s.C, 100, 100_000); reply.Err == nil {
		s.Failf("the site has room for all that")
	}
	if reply := s.CallAt(s.C, stage.Invoking(s.G.Group, "jot", `{}`, "")); reply.Err != nil {
		s.Failf("a write to another group gives %v", reply.Err)
	}
}}, stage.Story{Name: "a site sends to a receiver that has failed too many messages", Kind: stage.Causal, Play: func(s *stage.Stage) {
	g := s.FarAt(s.C)
	send := func() call.Reply {
		s.Pass(time.Second)
		return s.CallAt(s.C, stage.Invoking(g.Group, "misdirect", `{"value":"`+strings.Repeat("x", 800<<10)+`"}`, ""))
	}
	for range 3 {
		s.MustWork(send().Err)
	}
	s.Within(2*time.Minute, func() bool { return stage.Status(s.Owner).Failed == 3 })
	if reply := send(); reply.Err == nil || reply.Err.Code != call.FunctionError {
		s.Failf("a fourth send gives %v", reply.Err)
	}
}})
