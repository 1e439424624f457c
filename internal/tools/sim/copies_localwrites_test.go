package sim

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

// addLocally must be run by a site that is cut off.
func (g aside) addLocally(at *machine) {
	g.mustBeLocal(g.callWith("", at, "add", `{"key":"n","n":1}`, ""))
}

func (s *stage) mustBeLocal(reply call.Reply) {
	if reply.Saved != call.SavedLocal {
		s.failf("a write in a cut gives %s, %v, saved=%d", reply.Result, reply.Err, reply.Saved)
	}
}

// takeAsTheCutBegins has a site forward a take, and then run it itself. The first arrives a while after an add that began after the answer.
func takeAsTheCutBegins(s *stage, late time.Duration) {
	g := s.asideAt(s.c)
	var took *call.Reply
	deliver := s.delay(s.c, s.owner, wire.Call, func() {
		s.send(s.c, invoking(g.Group, "take", `{"key":"n"}`, ""), func(reply call.Reply) { took = &reply })
	})
	back := s.isolate(s.c)
	if !s.within(3*time.Second, func() bool { return took != nil }) {
		s.failf("the take isn't answered")
	}
	g.mustBeLocal(*took)
	s.mustWork(g.callWith("", s.owner, "add", `{"key":"n","n":2}`, "").Err)
	s.pass(late)
	back()
	deliver()
	g.mustCount(2)
}

// Rule 13 of docs/protocol.md.
var _ = copiesStories.tell(

	story{"a write comes from a site that knows only the last owner's clock", causal, func(s *stage) {
		g := s.asideAt(s.c)
		s.voter(&group{Group: g.Group}, s.a, s.owner, s.b)
		began := s.now
		if g.add(s.c); s.now-began > 100*ms {
			s.failf("the write takes %v", s.now-began)
		}
	}, nil},

	story{"a cut-off site's disk stalls under a write, and it is read", causal, func(s *stage) {
		s.useCopy(s.c)
		s.isolate(s.c, s.d)
		s.pass(6 * time.Second)
		s.begin(s.c, s.put())
		s.pass(250 * ms)
		s.once(s.c.stallDisk())
		s.pass(100 * ms)
		s.do(s.c, s.dump())
	}, []string{"site shows an unsynced write"}},

	story{"a near site's power is cut while its neighbours are out", causal, func(s *stage) {
		s.keepsMemory = false
		g := s.asideAt(s.c)
		s.isolate(s.d)
		s.restart(s.c)
		s.pass(6 * time.Second)
		s.mustWork(g.delete())
	}, []string{"a near site has buddies"}},
)
