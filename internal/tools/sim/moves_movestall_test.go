package sim

import (
	"time"

	"tagalong/internal/call"
)

var _ = movesStories.tell(story{"a group moves while a call waits for the writes of a site that is cut off", causal, func(s *stage) {
	g := s.asideAt(s.c)
	s.isolate(s.c)
	written := g.callWith("", s.c, "put", putCause, "")
	s.mustBeLocal(written)
	read, answered := invoking(g.Group, "dump", `{}`, ""), false
	read.Session = written.Session
	s.send(s.owner, read, func(call.Reply) { answered = true })
	s.pass(time.Second)
	if answered {
		s.failf("the read didn't wait")
	}
	s.voter(&group{Group: g.Group}, s.a, s.owner, s.b)
	s.pass(time.Second)
	if stall := s.owner.status().Counters.MoveStall; stall > 250*ms {
		s.failf("it reports that the move stalled for %v, though only the session held the read back", stall)
	}
}, nil})
