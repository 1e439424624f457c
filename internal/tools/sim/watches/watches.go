package watches

import (
	"encoding/json"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node/route"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

var _ = Stories.Tell(
	stage.Story{Name: "a crowd watches a strict group", Kind: stage.Strict, Play: crowdShares},
	stage.Story{Name: "a crowd watches a bounded group", Kind: stage.Bounded, Play: crowdShares},
	stage.Story{Name: "a crowd watches a causal group", Kind: stage.Causal, Play: crowdShares},
	stage.Story{Name: "a crowd watches a slow read", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.SlowCalls, s.SlowTime = 1, 40*ms
		crowdShares(s)
		greetEach(s, s.C, s.C, s.C, s.D, s.Owner)
	}},

	stage.Story{Name: "watchers at one entry each get their own greeting", Kind: stage.Strict, Play: func(s *stage.Stage) {
		greetEach(s, s.C, s.C, s.C, s.C)
	}, Catches: []string{"entry shares an answer that read its caller"}},
	stage.Story{Name: "watchers at several entries each get their own greeting", Kind: stage.Causal, Play: func(s *stage.Stage) {
		greetEach(s, s.C, s.D, s.Owner)
	}, Catches: []string{"owner shares a run that read its caller"}},

	stage.Story{Name: "a deploy shuts players out of a read that they share with the admin", Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.OpenTo(function.AnyPlayer)
		after := s.Version()
		var replies []*call.Reply
		for _, caller := range []call.Caller{{}, {}, stage.PlayerNumber(1), stage.PlayerNumber(2)} {
			replies = append(replies, s.WatchAs(caller, s.C, "dump", after, ""))
		}
		s.Pass(100 * ms)
		s.OpenTo(function.NoPlayers)
		s.Do(s.Owner, s.Put())
		s.Pass(time.Second)
		for i, reply := range replies {
			if forbidden := reply.Err != nil && reply.Err.Code == call.Forbidden; forbidden != (i >= 2) || !forbidden && reply.Version <= after {
				s.Failf("watcher %d got %+v", i, reply)
			}
		}
	}, Catches: []string{"entry shares an answer of later code"}},

	stage.Story{Name: "a watcher comes while the answer to another is on its way", Kind: stage.Strict, Play: func(s *stage.Stage) {
		after := s.Version()
		s.WatchAs(call.Caller{}, s.C, "dump", after, "")
		s.Pass(100 * ms)
		deliver := s.Delay(s.Owner, s.C, wire.Answer, func() { s.Do(s.Owner, s.Put()) })
		s.Do(s.Owner, s.Put())
		newest := s.Version()
		late := s.WatchAs(call.Caller{}, s.C, "dump", after, "")
		s.Pass(2 * ms)
		deliver()
		if s.Pass(time.Second); late.Version < newest {
			s.Failf("a watch that began after version %d got %+v", newest, late)
		}
	}},

	stage.Story{Name: "the answer to a watch is lost", Kind: stage.Strict, Play: func(s *stage.Stage) {
		after := s.Version()
		reply := s.WatchAs(call.Caller{}, s.C, "dump", after, "")
		s.Pass(300 * ms)
		lift := s.Drop(s.Owner, s.C, wire.Answer)
		s.Do(s.Owner, s.Put())
		s.Pass(100 * ms)
		lift()
		s.Do(s.C, s.Dump())
		if s.Pass(time.Second); reply.Version <= after {
			s.Failf("a second after the loss, the watch has got %+v", reply)
		}
	}, Catches: []string{"a watch waits for a lost answer"}},
)

func countRuns(s *stage.Stage) (runs uint64) {
	for _, m := range []*sim.Machine{s.Owner, s.C, s.D} {
		runs += stage.Status(m).Counters.Runs
	}
	return runs
}

func crowdShares(s *stage.Stage) {
	s.OpenTo(function.AnyPlayer)
	reads := 0 // and not the renewals of copies, which come at times of their own
	stage.Overhear(s.Owner, func(_ member.ID, msg wire.Message) {
		if c, ok := msg.(*route.Call); ok && c.Op == route.Invoke {
			reads++
		}
	})
	for range 4 {
		seen := s.ReplyTo(s.Owner, s.Dump())
		var replies []*call.Reply
		reads = 0
		for i := range 60 {
			replies = append(replies, s.WatchAs(stage.PlayerNumber(i), []*sim.Machine{s.Owner, s.C, s.D}[i%3], "dump", seen.Version, seen.Session))
		}
		s.Pass(100 * ms)
		if reads == 0 || reads > 8 {
			s.Failf("two entries with 20 watchers each sent the owner %d calls", reads)
		}
		write, runs := s.Put(), countRuns(s)
		s.Do(s.Owner, write)
		s.Pass(500 * ms)
		for i, reply := range replies {
			if reply.Version <= seen.Version || !strings.Contains(string(reply.Result), `"`+write.Arg.Key+`":"x"`) {
				s.Failf("after a write of key %s, watcher %d got %s, %v", write.Arg.Key, i, reply.Result, reply.Err)
			}
		}
		if runs = countRuns(s) - runs; runs != 2 {
			s.Failf("a write and its 60 watchers took %d runs", runs)
		}
	}
}

// greetEach has a player watch at each entry, twice: the second time an entry knows that the read can't be shared.
func greetEach(s *stage.Stage, entries ...*sim.Machine) {
	s.OpenTo(function.AnyPlayer)
	for range 2 {
		after := s.Version()
		var replies []*call.Reply
		for i, entry := range entries {
			replies = append(replies, s.WatchAs(stage.PlayerNumber(i), entry, "greet", after, ""))
		}
		s.Pass(100 * ms)
		s.Do(s.Owner, s.Put())
		s.Pass(time.Second)
		for i, reply := range replies {
			var got struct{ Hello string }
			if json.Unmarshal(reply.Result, &got) != nil || got.Hello != stage.PlayerNumber(i).ID || reply.Version <= after {
				s.Failf("%s got %s at version %d, %v", stage.PlayerNumber(i).ID, reply.Result, reply.Version, reply.Err)
			}
		}
	}
}
