package clocks

import (
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// callerAhead gives the time that a caller with such a clock brings.
func callerAhead(s *stage.Stage, by time.Duration) time.Time { return sim.Epoch.Add(s.Now + by) }

// passesUnwitnessed makes two ordered writes whose witnesses can't all answer. Another caller's must pass them, and they must keep their order.
func passesUnwitnessed(s *stage.Stage, entry *sim.Machine, write call.Request) {
	for _, regional := range s.AllOf(member.Regional) {
		s.Drop(regional, entry, wire.Pong)
	}
	first, second, answered := write, write, 0
	first.FreshID, second.FreshID = true, true
	first.ID, first.Sent, first.Order = s.TimedID(0), sim.Pick(s.Rand, sim.Untold, callerAhead(s, 3*time.Second)), call.Order{Nonce: 1}
	second.ID, second.Order = s.TimedID(0), call.Order{Nonce: 1, After: []call.Earlier{{ID: first.ID, Nonce: 1}}}
	for _, req := range []call.Request{first, second} {
		s.Send(entry, req, func(reply call.Reply) {
			if answered++; reply.Err != nil {
				s.Failf("a write that has awaited witnesses fails: %v", reply.Err)
			}
		})
		s.Pass(5 * ms)
	}
	if reply := s.CallAt(entry, write); reply.Err != nil || answered > 0 {
		s.Failf("a write whose time is right gets %v, after %d that had no witness", reply.Err, answered)
	}
	if s.Heal(); !s.Within(2*time.Second, func() bool { return answered == 2 }) {
		s.Failf("the writes that have awaited witnesses get no answer")
	}
}

// signAt gives a causal group that has a site at a machine.
func signAt(s *stage.Stage, site *sim.Machine) call.Group {
	sign := s.NewSign()
	for range 3 {
		s.CallAt(site, stage.Invoking(sign, "look", "{}", ""))
		s.Pass(200 * ms)
	}
	return sign
}

func showing(sign call.Group, sent time.Time) call.Request {
	show := stage.Invoking(sign, "show", `{"key":"first","lat":20000}`, "")
	show.Sent = sent
	return show
}

// lastsTwentySeconds demands that of a key that has just been set.
func lastsTwentySeconds(s *stage.Stage, sign call.Group) {
	began := s.Now
	for _, age := range []time.Duration{5 * time.Second, 15 * time.Second, 24 * time.Second} {
		s.Pass(began + age - s.Now)
		for _, m := range []*sim.Machine{s.C, s.Owner} {
			if seen := s.CallAt(m, stage.Invoking(sign, "look", "{}", "")); seen.Err != nil || strings.Contains(string(seen.Result), "first") != (age < 20*time.Second) {
				s.Failf("%v after a key of twenty seconds was set, %s gives %s, %v", age, m.Name, seen.Result, seen.Err)
			}
		}
	}
}

// askTheTimeFromAhead has a caller whose clock is fast read at a cut-off site.
func askTheTimeFromAhead(s *stage.Stage, by time.Duration) *call.Error {
	read := stage.Invoking(signAt(s, s.C), "clock", "{}", "")
	s.Isolate(s.C)
	s.Pass(3 * time.Second)
	read.Sent = callerAhead(s, by)
	return s.CallAt(s.C, read).Err
}

var _ = Stories.Tell(
	stage.Story{Name: "a caller whose clock is fast calls a cut-off site", Kind: stage.Causal, Play: func(s *stage.Stage) {
		by := sim.Pick(s.Rand, 3*time.Second, time.Minute)
		if err := askTheTimeFromAhead(s, by); (err == nil) != (by < time.Minute) {
			s.Failf("a call from %v ahead gets %v", by, err)
		}
	}, Catches: []string{"a cut-off site goes on however far its caller is ahead"}},

	stage.Story{Name: "a write awaits witnesses at an owner, beside another caller's", Kind: stage.Strict, Play: func(s *stage.Stage) {
		passesUnwitnessed(s, s.Owner, stage.Invoking(stage.NewAuction(s).Name, "start", `{"lat":20000}`, ""))
	}, Catches: []string{"a write keeps its group's turn while it awaits corroboration", "a write passes its client's last, which awaits corroboration"}},
)
