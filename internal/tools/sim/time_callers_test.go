package sim

import (
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/wire"
)

// callerAhead gives the time that a caller with such a clock brings.
func (s *stage) callerAhead(by time.Duration) time.Time { return epoch.Add(s.now + by) }

// passesUnwitnessed makes two ordered writes whose witnesses can't all answer. Another caller's must pass them, and they must keep their order.
func (s *stage) passesUnwitnessed(entry *machine, write call.Request) {
	for _, regional := range s.allOf(member.Regional) {
		s.drop(regional, entry, wire.Pong)
	}
	first, second, answered := write, write, 0
	first.FreshID, second.FreshID = true, true
	first.ID, first.Sent, first.Order = s.timedID(0), pick(s.rand, untold, s.callerAhead(3*time.Second)), call.Order{Nonce: 1}
	second.ID, second.Order = s.timedID(0), call.Order{Nonce: 1, After: []call.Earlier{{ID: first.ID, Nonce: 1}}}
	for _, req := range []call.Request{first, second} {
		s.send(entry, req, func(reply call.Reply) {
			if answered++; reply.Err != nil {
				s.failf("a write that has awaited witnesses fails: %v", reply.Err)
			}
		})
		s.pass(5 * ms)
	}
	if reply := s.callAt(entry, write); reply.Err != nil || answered > 0 {
		s.failf("a write whose time is right gets %v, after %d that had no witness", reply.Err, answered)
	}
	if s.heal(); !s.within(2*time.Second, func() bool { return answered == 2 }) {
		s.failf("the writes that have awaited witnesses get no answer")
	}
}

// signAt gives a causal group that has a site at a machine.
func (s *stage) signAt(site *machine) call.Group {
	sign := s.newSign()
	for range 3 {
		s.callAt(site, invoking(sign, "look", "{}", ""))
		s.pass(200 * ms)
	}
	return sign
}

func showing(sign call.Group, sent time.Time) call.Request {
	show := invoking(sign, "show", `{"key":"first","lat":20000}`, "")
	show.Sent = sent
	return show
}

// lastsTwentySeconds demands that of a key that has just been set.
func (s *stage) lastsTwentySeconds(sign call.Group) {
	began := s.now
	for _, age := range []time.Duration{5 * time.Second, 15 * time.Second, 24 * time.Second} {
		s.pass(began + age - s.now)
		for _, m := range []*machine{s.c, s.owner} {
			if seen := s.callAt(m, invoking(sign, "look", "{}", "")); seen.Err != nil || strings.Contains(string(seen.Result), "first") != (age < 20*time.Second) {
				s.failf("%v after a key of twenty seconds was set, %s gives %s, %v", age, m.Name, seen.Result, seen.Err)
			}
		}
	}
}

// askTheTimeFromAhead has a caller whose clock is fast read at a cut-off site.
func (s *stage) askTheTimeFromAhead(by time.Duration) *call.Error {
	read := invoking(s.signAt(s.c), "clock", "{}", "")
	s.isolate(s.c)
	s.pass(3 * time.Second)
	read.Sent = s.callerAhead(by)
	return s.callAt(s.c, read).Err
}

var _ = timeStories.tell(
	story{"a caller whose clock is fast calls a cut-off site", causal, func(s *stage) {
		by := pick(s.rand, 3*time.Second, time.Minute)
		if err := s.askTheTimeFromAhead(by); (err == nil) != (by < time.Minute) {
			s.failf("a call from %v ahead gets %v", by, err)
		}
	}, []string{"a cut-off site goes on however far its caller is ahead"}},

	story{"a write awaits witnesses at an owner, beside another caller's", strict, func(s *stage) {
		s.passesUnwitnessed(s.owner, invoking(newAuction(s).name, "start", `{"lat":20000}`, ""))
	}, []string{"a write keeps its group's turn while it awaits corroboration", "a write passes its client's last, which awaits corroboration"}},
)

// The site can't tell such a caller from one that is right, after a freeze.
func TestACutOffSiteServesACallerThatIsAMinuteAhead(t *testing.T) {
	showsAt(t, causal, "cut-off-site-refuses-fast-caller", func(s *stage) error {
		if err := s.askTheTimeFromAhead(time.Minute); err != nil {
			return err
		}
		return nil
	})
}
