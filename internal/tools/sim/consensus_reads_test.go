package sim

import (
	"slices"
	"time"

	"tagalong/internal/call"
)

var _ = consensusStories.tell(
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
	story{"a slow read is confirmed while it runs", strict, func(s *stage) {
		s.do(s.owner, s.put())
		s.slowCalls, s.slowTime = 1, 8*time.Second
		var replies []*call.Reply
		for range 30 { // half of them step aside, and so count as short
			replies = append(replies, s.start(s.owner, s.reading(s.g, 20*time.Second)))
		}
		s.pass(200 * ms)
		s.isolate(s.owner)
		s.slowCalls = 0
		if s.pass(10 * time.Second); !slices.ContainsFunc(replies, func(r *call.Reply) bool { return r.Err == nil && r.Version > 0 }) {
			s.failf("the quorum was asked only after the run")
		}
	}, nil},
	story{"a slow read rides on a bid", strict, func(s *stage) {
		s.do(s.owner, s.put())
		s.setUpBid()
		before := s.a.status().Counters.Runs
		s.slowCalls, s.slowTime = 1, ms/4
		if reply := s.replyTo(s.a, s.dump()); reply.Node != s.a.Name || s.a.status().Counters.Runs != before+1 {
			s.failf("%d runs gave %+v", s.a.status().Counters.Runs-before, reply)
		}
	}, nil},
	story{"a candidate that is behind bids with a slow read", strict, func(s *stage) {
		s.slowCalls, s.slowTime = 1, ms/4
		s.bidFromBehind(s.dump())
	}, []string{"a slow read needs no confirmation"}},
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
