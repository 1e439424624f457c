package sim

import (
	"strings"
	"time"

	"tagalong/internal/call"
)

func (g aside) peek(session string, at *machine) (reply call.Reply, alive bool) {
	reply = g.callWith(session, at, "peek", `{}`, "")
	g.mustWork(reply.Err)
	return reply, !strings.Contains(string(reply.Result), `"value":""`)
}

// seesKeyAgain has a session see a key end at a node whose clock is a little ahead, and then read at others.
func (s *stage) seesKeyAgain(ahead *machine, meanwhile func(), others ...*machine) bool {
	g := s.asideAt(s.c, s.d)
	s.setClock(ahead, 500*ms)
	defer s.setClock(ahead, 0)
	seen := g.callWith("", s.owner, "open", `{"n":1,"lat":5000}`, "")
	s.pass(time.Second)
	meanwhile()
	for alive := true; alive; seen, alive = g.peek(seen.Session, ahead) {
		s.pass(5 * ms)
	}
	for _, m := range others {
		if _, alive := g.peek(seen.Session, m); alive {
			return true
		}
	}
	return false
}

func keepsKeyEnded(ahead func(*stage) *machine) func(*stage) {
	return func(s *stage) {
		s.slowCalls, s.slowTime = pick(s.rand, 0, 0.5), 5*ms
		if s.seesKeyAgain(ahead(s), func() {}, s.d, s.owner) {
			s.failf("a session has seen a key again after its end")
		}
	}
}

var _ = copiesStories.tell(
	story{"a session sees a key end at a site whose clock is ahead", causal, keepsKeyEnded(func(s *stage) *machine { return s.c }),
		[]string{"a site ends a key by its own clock"}},
	story{"a session sees a key end at an owner whose clock is ahead", causal, keepsKeyEnded(func(s *stage) *machine { return s.owner }),
		[]string{"a causal owner ends a key by its clock alone"}},
	story{"a session sees a key end at a cut-off site whose clock is ahead", causal, func(s *stage) {
		if s.seesKeyAgain(s.c, func() { s.isolate(s.c) }, s.d, s.owner) {
			s.failf("a session has seen a key again after its end")
		}
	}, []string{"a token's time is ignored"}},
	story{"a session sees a key end at one cut-off site, and goes to another", causal, func(s *stage) {
		if s.seesKeyAgain(s.c, func() { s.isolate(s.c, s.d) }, s.d) {
			s.failf("a session has seen a key again after its end")
		}
	}, nil},

	story{"a cut-off site is paused for some seconds, while a key ends", causal, func(s *stage) {
		g := s.asideAt(s.c)
		s.mustWork(g.callWith("", s.c, "open", `{"n":1,"lat":5000}`, "").Err)
		s.isolate(s.c)
		s.pass(3 * time.Second)
		resume := s.c.pause()
		s.pass(between(s.rand, 9*time.Second, 50*time.Second))
		resume()
		s.pass(3 * time.Second)
		if _, alive := g.peek("", s.c); alive {
			s.failf("the key has outlived the pause")
		}
	}, []string{"a short pause stops a cut-off site"}},
)
