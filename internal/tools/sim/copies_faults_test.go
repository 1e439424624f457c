package sim

import (
	"tagalong/internal/call"
	"tagalong/internal/wire"
)

var _ = copiesStories.tell([]story{

	{"an owner and a copy are cut off together", bounded, func(s *stage) {
		s.useCopy(s.c)
		s.isolate(s.owner, s.c)
		s.pass(300 * ms)
		s.do(s.b, s.put())
		s.pass(2100 * ms)
		s.begin(s.c, s.dump())
		s.do(s.owner, s.dump())
	}, []string{"bounded owner reads unconfirmed", "proof without confirmation", "proof never runs out"}},

	{"a read at a copy takes the ID of a write that has just entered elsewhere", bounded, func(s *stage) {
		s.useCopy(s.c)
		write := s.put()
		s.stranger().must(write, s.owner, failOverWithin)
		read := call.Request{Group: s.g.Group, Method: "dump", Argument: []byte("{}"), ID: write.id}
		if reply := s.callAt(s.c, read); reply.Err == nil || reply.Err.Code != call.Conflict {
			s.failf("the read gives %s, %v", reply.Result, reply.Err)
		}
		read.ID, read.FreshID = s.timedID(0), true
		if reply := s.callAt(s.c, read); reply.Node != s.c.Name {
			s.failf("a read with a fresh ID ran at %q: %v", reply.Node, reply.Err)
		}
	}, []string{"copy answers under a write's ID"}},

	{"a large bounded group gets a copy", bounded, copyLargeGroup, nil},

	{"a large causal group gets a site", causal, copyLargeGroup, nil},

	{"a proof is slow to arrive", bounded, func(s *stage) {
		s.useCopy(s.c)
		deliver := s.delay(s.owner, s.c, wire.Answer, func() {})
		s.drop(s.c, anyone, wire.Call)
		s.drop(anyone, s.c, wire.Update)
		s.do(s.owner, s.put())
		s.pass(600 * ms)
		deliver()
		s.pass(1500 * ms)
		s.do(s.c, s.dump())
	}, []string{"proof dates from its answer"}},

	{"a slow proof arrives while the next is on its way", bounded, func(s *stage) {
		deliver := delayRenewal(s)
		s.drop(anyone, s.c, wire.Update)
		s.do(s.owner, s.put())
		s.drop(s.c, anyone, wire.Call)
		s.pass(850 * ms)
		s.begin(s.c, s.dump()) // its proof has run out, so it asks for another
		s.pass(10 * ms)
		deliver()
		s.pass(1200 * ms)
		s.do(s.c, s.dump())
	}, []string{"proof dates from the latest renewal"}},
}...)
