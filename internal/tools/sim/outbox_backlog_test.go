package sim

import (
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
)

func init() {
	functions["kv"].methods["misdirect"] = method{true, func(c *invocation) object {
		c.emit(function.Effect{Op: function.Send, To: named("kv", "nobody"), Method: "no such method", Value: c.Argument})
		return object{}
	}}
}

// flood has a site take large writes, and gives the first reply that isn't from there.
func (g aside) flood(at *machine, writes, size int) (reply call.Reply) {
	for range writes {
		reply = g.callAt(at, invoking(g.Group, "put", `{"key":"k","value":"`+strings.Repeat("x", size)+`"}`, ""))
		if reply.Saved == 0 || reply.Node != at.Name {
			break
		}
	}
	return reply
}

var _ = outboxStories.tell(story{"a node's room for pending writes is taken by a group with no quorum", causal, func(s *stage) {
	s.c.crash()
	s.c.MemoryMiB = 128
	s.c.start()
	s.settleOn(s.byName["r1"], s.d, s.byName["r2"])
	g := s.asideAt(s.c)
	s.useCopy(s.c)
	s.isolate(s.owner)
	s.isolate(s.b)
	if reply := g.flood(s.c, 100, 100_000); reply.Err == nil {
		s.failf("the site has room for all that")
	}
	if reply := s.callAt(s.c, invoking(s.g.Group, "jot", `{}`, "")); reply.Err != nil {
		s.failf("a write to another group gives %v", reply.Err)
	}
}, nil}, story{"a site sends to a receiver that has failed too many messages", causal, func(s *stage) {
	g := s.farAt(s.c)
	send := func() call.Reply {
		s.pass(time.Second)
		return s.callAt(s.c, invoking(g.Group, "misdirect", `{"value":"`+strings.Repeat("x", 800<<10)+`"}`, ""))
	}
	for range 3 {
		s.mustWork(send().Err)
	}
	s.within(2*time.Minute, func() bool { return s.owner.status().Failed == 3 })
	if reply := send(); reply.Err == nil || reply.Err.Code != call.FunctionError {
		s.failf("a fourth send gives %v", reply.Err)
	}
}, nil})
