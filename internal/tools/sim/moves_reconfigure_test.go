package sim

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/wire"
)

var _ = movesStories.tell([]story{
	{"a new voter takes over in a joint config that the old voters never saw", strict, func(s *stage) {
		for _, m := range []*machine{s.a, s.b} {
			s.drop(anyone, m, wire.Update)
		}
		s.voter(s.g, s.c, s.d, s.byName["r2"])
		s.pass(400 * ms) // for the learners to catch up, and be sent the joint config
		s.c.campaign(s.g)
		s.pass(100 * ms)
		s.do(s.c, s.put())
		s.heal()
		s.isolate(s.a, s.b)
		s.a.campaign(s.g)
		s.do(s.a, s.dump())
	}, nil},

	{"an owner restarts in a joint config that the old voters never saw", strict, func(s *stage) {
		for _, m := range []*machine{s.a, s.b} {
			s.drop(anyone, m, wire.Update, wire.Release)
		}
		s.voter(s.g, s.owner, s.d, s.byName["r2"])
		s.pass(600 * ms)
		s.restart(s.owner)
		s.pass(200 * ms)
		s.do(s.owner, s.put())
		s.do(s.owner, s.put())
		s.heal()
		s.isolate(s.a, s.b)
		s.a.campaign(s.g)
		s.do(s.a, s.dump())
	}, []string{"change before the opening write commits"}},

	{"a group leaves and returns while a slow write runs", strict, func(s *stage) {
		s.slowCalls, s.slowTime = 1, 3*time.Second
		s.begin(s.owner, s.add(0))
		s.pass(5 * ms)
		s.slowCalls = 0
		s.a.campaign(s.g)
		s.do(s.a, s.add(0))
		s.owner.campaign(s.g)
		s.pass(3 * time.Second)
	}, []string{"slow write outlives its ballot"}},

	{"a joint config stays on its owner's disk, and an heir that has only taught the same learner fails", strict, func(s *stage) {
		learner := s.byName["r1"]
		s.drop(s.owner, s.a, wire.Update)
		mute := s.drop(s.owner, s.b, wire.Update)
		s.voter(s.g, s.owner, s.a, learner)
		s.pass(600 * ms)
		s.drop(s.a, s.owner)
		s.drop(s.a, s.b, wire.Update)
		s.a.campaign(s.g)
		s.pass(30 * ms)
		s.voter(s.g, s.a, s.b, learner)
		s.pass(400 * ms)
		s.isolate(s.a)
		mute()
		s.stranger().must(s.put(), s.b, failOverWithin)
	}, []string{"learner outruns the voters"}},

	{"a birth is cut short, and then the disks are replaced one by one", strict, func(s *stage) {
		s.g = s.addGroup("kv", call.Strict)
		s.begin(s.c, s.put())
		s.pass(s.upTo(40 * ms))
		s.c.crash()
		s.pass(time.Second)
		s.c.start()
		for _, m := range s.machines {
			s.await(repairWithin, s.weakness)
			s.pass(time.Second)
			s.await(repairWithin, s.weakness)
			m.replaceDisk(newDisk())
			m.start()
		}
	}, []string{"repair overlooks unborn groups"}},

	{"a forced move names a node that has just said that it has no voter", strict, func(s *stage) {
		s.settleOn(s.c, s.a, s.b)
		s.do(s.d, s.dump())
		hear := s.drop(anyone, s.d, wire.Hint)
		s.settleOn(s.owner, s.a, s.b)
		hear()
		s.restart(s.c)
		s.pass(2 * time.Second)
		began := s.now
		if err := s.command(s.d, func(at *node.Node, done func(*call.Error)) { at.Move(s.g.Group, s.c.Name, done) }); err != nil || s.now-began > time.Second {
			s.failf("the move took %v: %v", s.now-began, err)
		}
	}, nil},

	{"a group is deleted while a voter is down, and stays so", strict, func(s *stage) {
		pick(s.rand, s.owner, s.a, s.b).crash()
		s.demand("delete", func(at *node.Node, done func(*call.Error)) { at.Delete(s.g.Group, done) })
		s.groups = nil
		for _, m := range s.machines {
			s.restart(m)
		}
		s.await(progressWithin, s.weakness)
		for _, m := range s.machines {
			reply := s.callAt(m, call.Request{Group: s.g.Group, Method: "dump", Argument: []byte("{}")})
			if reply.Err == nil || reply.Err.Code != call.NotFound {
				s.failf("at %s, a deleted group gives %s, %v", m.Name, reply.Result, reply.Err)
			}
		}
		s.await(repairWithin, func() string { return s.needlessVoter(s.g, nil) })
	}, nil},

	{"forced moves cross", strict, func(s *stage) {
		moved := 0
		const moves = 5
		for range moves {
			at, to := pick(s.rand, s.byName["r1"], s.byName["r2"], s.b).process, pick(s.rand, s.owner, s.a, s.b, s.c)
			at.post(func() { at.node.Move(s.g.Group, to.Name, func(*call.Error) { moved++ }) })
			s.pass(s.upTo(5 * ms))
		}
		if !s.within(3*time.Second, func() bool { return moved == moves }) {
			s.failf("only %d of the moves have ended", moved)
		}
	}, nil},
}...)
