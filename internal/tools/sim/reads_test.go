package sim

import (
	"time"

	"tagalong/internal/call"
)

var _ = tell(
	story{"a slow read is hedged", strict, func(s *stage) {
		first, _, hedge, runs := s.readTwice(false)
		if runs != 1 || first.Err != nil || hedge.Err != nil || string(first.Result) != string(hedge.Result) || first.Version == 0 {
			s.failf("%d runs gave %+v and %+v", runs, first, hedge)
		}
	}, nil},
	story{"a slow read is hedged after a write", strict, func(s *stage) {
		if _, write, second, _ := s.readTwice(true); second.Version < write.Version {
			s.failf("a read that began after a write got %+v", second)
		}
	}, []string{"a later read joins an earlier one with its ID"}},
)

// readTwice sends a slow read to two entries under one ID, perhaps with a write between. It counts the read's runs.
func (s *stage) readTwice(changes bool) (first, write, second call.Reply, runs uint64) {
	s.do(s.owner, s.put())
	req := call.Request{Group: s.g.Group, Method: "dump", Argument: []byte("{}"), ID: "twice", FreshID: true, Sent: epoch.Add(s.now), Timeout: 20 * time.Second}
	send := func(entry *machine, reply *call.Reply) {
		before := s.owner.status().Counters.Runs
		s.slowCalls, s.slowTime = 1, 8*time.Second
		entry.process.post(func() { entry.process.node.Call(req, func(r call.Reply) { *reply = r }) })
		s.pass(200 * ms)
		s.slowCalls = 0
		runs += s.owner.status().Counters.Runs - before
	}
	send(s.c, &first)
	if changes {
		write = s.replyTo(s.owner, s.put())
	}
	send(s.d, &second)
	s.pass(10 * time.Second)
	return first, write, second, runs
}
