package consensus

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(
	stage.Story{Name: "a slow read is hedged", Kind: stage.Strict, Play: func(s *stage.Stage) {
		first, _, hedge, runs := readTwice(s, false)
		if runs != 1 || first.Err != nil || hedge.Err != nil || string(first.Result) != string(hedge.Result) || first.Version == 0 {
			s.Failf("%d runs gave %+v and %+v", runs, first, hedge)
		}
	}},
	stage.Story{Name: "a slow read is hedged after a write", Kind: stage.Strict, Play: func(s *stage.Stage) {
		if _, write, second, _ := readTwice(s, true); second.Version < write.Version {
			s.Failf("a read that began after a write got %+v", second)
		}
	}, Catches: []string{"a later read joins an earlier one with its ID"}},
	stage.Story{Name: "a slow read is confirmed while it runs", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Do(s.Owner, s.Put())
		s.SlowCalls, s.SlowTime = 1, 8*time.Second
		var replies []*call.Reply
		for range 30 { // half of them step aside, and so count as short
			replies = append(replies, s.Start(s.Owner, s.Reading(s.G, 20*time.Second)))
		}
		s.Pass(200 * ms)
		s.Isolate(s.Owner)
		s.SlowCalls = 0
		if s.Pass(10 * time.Second); !slices.ContainsFunc(replies, func(r *call.Reply) bool { return r.Err == nil && r.Version > 0 }) {
			s.Failf("the quorum was asked only after the run")
		}
	}},
	stage.Story{Name: "a slow read rides on a bid", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Do(s.Owner, s.Put())
		s.SetUpBid()
		before := stage.Status(s.A).Counters.Runs
		s.SlowCalls, s.SlowTime = 1, ms/4
		if reply := s.ReplyTo(s.A, s.Dump()); reply.Node != s.A.Name || stage.Status(s.A).Counters.Runs != before+1 {
			s.Failf("%d runs gave %+v", stage.Status(s.A).Counters.Runs-before, reply)
		}
	}},
	stage.Story{Name: "a candidate that is behind bids with a slow read", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SlowCalls, s.SlowTime = 1, ms/4
		bidFromBehind(s, s.Dump())
	}, Catches: []string{"a slow read needs no confirmation"}},
)

// readTwice sends a slow read to two entries under one ID, perhaps with a write between. It counts the read's runs.
func readTwice(s *stage.Stage, changes bool) (first, write, second call.Reply, runs uint64) {
	s.Do(s.Owner, s.Put())
	req := call.Request{Group: s.G.Group, Method: "dump", Argument: []byte("{}"), ID: "twice", FreshID: true, Sent: sim.Epoch.Add(s.Now), Timeout: 20 * time.Second}
	send := func(entry *sim.Machine, reply *call.Reply) {
		before := stage.Status(s.Owner).Counters.Runs
		s.SlowCalls, s.SlowTime = 1, 8*time.Second
		entry.Process.Post(func() { entry.Process.Node.Call(req, func(r call.Reply) { *reply = r }) })
		s.Pass(200 * ms)
		s.SlowCalls = 0
		runs += stage.Status(s.Owner).Counters.Runs - before
	}
	send(s.C, &first)
	if changes {
		write = s.ReplyTo(s.Owner, s.Put())
	}
	send(s.D, &second)
	s.Pass(10 * time.Second)
	return first, write, second, runs
}
