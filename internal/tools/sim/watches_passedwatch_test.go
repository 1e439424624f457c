package sim

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

var _ = watchesStories.tell(
	story{"a watched group moves to a node that can't reach the watcher's entry", strict, func(s *stage) {
		s.watchAcross(func() {
			s.drop(s.a, s.c)
			s.drop(s.c, s.a)
			s.settleOn(s.a, s.owner, s.b)
		})
	}, []string{"a held read is passed on unannounced"}},

	story{"a held read is lost between its group's old owner and the new", strict, func(s *stage) {
		s.watchAcross(func() {
			s.after(time.Second, s.drop(s.owner, s.a, wire.Call))
			s.settleOn(s.a, s.owner, s.b)
		})
	}, nil},

	story{"the node that a held read is answered through stops", strict, func(s *stage) {
		s.watchThrough(func(via *machine) { s.stopCleanly(via) })
	}, nil},

	story{"the node that a held read is answered through crashes", strict, func(s *stage) {
		s.watchThrough((*machine).crash)
	}, []string{"an entry trusts a held read's way back"}},

	story{"the node that a held read is answered through restarts at once, without its answer", strict, func(s *stage) {
		s.watchThrough(func(via *machine) {
			lift := s.drop(s.b, via, wire.Answer)
			s.do(s.b, s.putKey("p1"))
			s.pass(100 * ms)
			via.crash()
			via.start()
			lift()
		})
	}, nil},

	story{"a held read's answer is lost on its way to the node that would pass it on", strict, func(s *stage) {
		s.watchThrough(func(via *machine) { s.after(time.Second, s.drop(s.b, via, wire.Answer)) })
	}, nil},

	story{"an overtaken attempt at a held read comes through a node that then stops", strict, func(s *stage) {
		s.do(s.c, s.put())
		after := s.version()
		var reply *call.Reply
		lift := s.drop(s.c, s.owner, wire.Call)
		s.drop(s.c, s.b, wire.Call)
		deliver := s.delay(s.a, s.owner, wire.Call, func() { reply = s.watchAs(call.Caller{}, s.c, "dump", after, "") })
		s.drop(s.c, s.a, wire.Call)
		lift()
		s.pass(3 * time.Second)
		s.drop(s.owner, s.a, wire.Answer)
		deliver()
		s.pass(100 * ms)
		s.stopCleanly(s.a)
		s.wantWriteShown(s.owner, reply, after)
	}, []string{"a relayed read displaces a direct one"}},
)

// watchThrough has a repeated read follow its group through two moves, so that its answer goes by a node that its entry never sent it to.
func (s *stage) watchThrough(fail func(via *machine)) {
	s.do(s.c, s.put())
	after := s.version()
	lift := s.drop(s.c, anyone, wire.Call)
	reply := s.watchAs(call.Caller{}, s.c, "dump", after, "")
	s.pass(50 * ms)
	lifts := []func(){s.drop(s.c, s.a, wire.Call), s.drop(s.c, s.b, wire.Call)}
	lift()
	s.pass(2 * time.Second)
	for _, lift := range lifts {
		lift()
	}
	s.settleOn(s.a, s.owner, s.b)
	s.settleOn(s.b, s.owner, s.a)
	fail(s.a)
	s.wantWriteShown(s.b, reply, after)
}

// watchAcross demands that a read which c has held at the owner soon shows a write that follows a change of owner.
func (s *stage) watchAcross(change func()) {
	s.do(s.c, s.put())
	after := s.version()
	reply := s.watchAs(call.Caller{}, s.c, "dump", after, "")
	s.pass(500 * ms)
	change()
	s.wantWriteShown(s.a, reply, after)
}

func (s *stage) wantWriteShown(entry *machine, reply *call.Reply, after uint64) {
	s.do(entry, s.put())
	if s.pass(3 * time.Second); reply.Version <= after {
		s.failf("three seconds after the write, the watch has got %+v", reply)
	}
}
