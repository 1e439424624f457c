package sim

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/history"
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

	{"a site is removed, hasn't heard, and takes a write", causal, func(s *stage) {
		s.openFar(s.g.Group, s.c)
		s.c.oldDisk = true
		s.drop(anyone, s.c, wire.Changes, wire.Update, wire.Answer)
		s.drop(s.c, anyone, wire.Call)
		s.records = append(s.records, history.Record{DiskLoss: &history.DiskLoss{Node: s.c.Name, Start: history.Time(s.now), End: history.Time(time.Hour)}})
		s.nemesis.drained = s.c
		r1 := s.byName["r1"].process
		r1.post(func() { r1.node.SetStanding(s.c.Name, member.Removed, func(*call.Error) {}) })
		s.pass(400 * ms)
		aside{s, s.g.Group}.export() // which has the stream sealed
		s.pass(200 * ms)
		s.do(s.c, withNoID(s.put()))
	}, []string{"buddy holds for a retired site"}},

	{"two owners give one stream number to two sites of one node", causal, func(s *stage) {
		s.drop(s.owner, anyone, wire.Update, wire.Nudge)
		deliver := s.hold(s.owner, s.c, wire.Flush)
		s.do(s.c, s.dump())
		// A write that never commits takes the number that the next owner's opening write will.
		speak := s.hold(s.c, anyone, wire.Call)
		s.begin(s.owner, s.put())
		s.pass(20 * ms)
		speak()
		s.pass(11 * time.Second)
		s.owner.crash()
		s.c.crash()
		s.pass(300 * ms)
		s.c.start()
		s.useCopy(s.c)
		s.drop(anyone, s.c, wire.Update, wire.Answer)
		deliver()
		s.pass(300 * ms)
		s.isolate(s.c)
		s.begin(s.c, s.put())
		s.pass(3 * time.Second)
	}, []string{"stream is known by its number alone"}},

	{"a site is cut off for longer than IDs are kept", causal, func(s *stage) {
		s.useCopy(s.c)
		s.isolate(s.c)
		s.pass(300 * ms)
		r := s.add(0)
		s.do(s.c, r)
		s.do(s.owner, r)
		for range 2 {
			s.sleep(11 * time.Minute)
			s.do(s.owner, s.add(0))
		}
	}, []string{"forget what a site may hold"}},
}...)
