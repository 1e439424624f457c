package sim

import (
	"encoding/json"
	"slices"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node"
)

// These takes judge by the world's true time. Their operator accepts no jump until the end.
func TestNothingEndsEarlyAmidWrongClocks(t *testing.T) {
	t.Parallel()
	for seed := *firstTake; seed < *firstTake+2**takes; seed++ {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			if failure := (story{kind: strict, play: upsetClocks}).take(seed); failure != "" {
				t.Fatal(failure)
			}
		})
	}
}

func upsetClocks(s *stage) {
	s.deployAs("auction", "auction", function.AnyPlayer)
	over := false
	sent := pick(s.rand, time.Time{}, untold)
	for i := range 4 {
		b := &bidder{stage: s, sent: sent, group: named("auction", strconv.Itoa(i)), over: &over}
		b.play()
	}
	s.watchNodesTimes(map[*process]time.Time{}, &over)
	s.pass(3 * time.Second)
	for range 5 {
		some := slices.DeleteFunc(slices.Clone(s.machines), func(*machine) bool { return s.chance(0.6) })
		some = pick(s.rand, some, some, []*machine{pick(s.rand, s.machines...)}, s.allOf(member.Regional), s.machines)
		freeze := func(some []*machine) {
			if kind := pick(s.rand, member.Edge, member.Regional); sent.Equal(untold) { // then one of a node's two witnesses must have run on
				some = slices.DeleteFunc(slices.Clone(some), func(m *machine) bool { return m.Kind != kind })
			}
			s.freezeSome(some)
		}
		pick(s.rand, freeze, freeze, s.stepSome, s.bootSome, s.cutOffSome)(some)
		s.pass(s.upTo(8 * time.Second))
	}
	if over = true; s.stats["keys seen alive"] == 0 {
		s.failf("no key was ever read")
	}
	s.pass(3 * time.Second)
	s.jump(0)
}

func (s *stage) traceFault(what string, machines []*machine, by time.Duration) {
	for _, m := range machines {
		s.tracef("world", "FAULT %s at %s: %v", what, m.Name, by)
	}
}

func (s *stage) freezeSome(machines []*machine) {
	missed, setAfter := between(s.rand, time.Second, 30*time.Second), pick(s.rand, 0, s.upTo(3*time.Second), time.Hour)
	s.traceFault("freeze", machines, missed)
	for _, m := range machines {
		resume := m.pause()
		s.after(missed, func() {
			if m.process.bootedAt -= missed; setAfter != 0 {
				m.skew -= missed
				s.after(setAfter, func() { m.skew += missed })
			}
			resume()
		})
	}
	s.pass(missed + ms)
}

// stepSome leaves no clock a little ahead. The time would follow it, and the callers' clocks would then lag.
func (s *stage) stepSome(machines []*machine) {
	skew := pick(s.rand, 0, -s.upTo(9*time.Second), -3*time.Hour, 3*time.Hour)
	s.traceFault("step", machines, skew)
	setClocks(machines, skew)
}

// bootSome gives each clock the cluster's time, that of the stop, one of years ago, or one that is hours ahead.
func (s *stage) bootSome(machines []*machine) {
	s.pass(3 * time.Second) // in which the dates of a freeze are set
	ahead, outage := s.b.timeAhead(), s.upTo(30*time.Second)
	if !ask(s.b.process, (*node.Node).SureOfTime) {
		return
	}
	s.traceFault("boot", machines, outage)
	for _, m := range machines {
		m.crashKeeping(0)
		m.skew = ahead + pick(s.rand, 0, 0, 0, -outage, -10*365*24*time.Hour, 3*time.Hour)
		s.after(outage+s.upTo(5*time.Second), m.start)
	}
	s.pass(outage + 5*time.Second)
}

func (s *stage) cutOffSome(machines []*machine) {
	length := s.upTo(pick(s.rand, 5*time.Second, time.Minute))
	s.traceFault("cut", machines, length)
	rejoin := s.isolate(machines...)
	s.pass(length)
	rejoin()
}

func (s *stage) watchNodesTimes(last map[*process]time.Time, over *bool) {
	for _, m := range s.machines {
		if p := m.process; p != nil && p.pauses == 0 && ask(p, (*node.Node).SureOfTime) {
			now := ask(p, (*node.Node).Time)
			if now.Before(last[p]) {
				s.failf("the time of %s has fallen by %v", m.Name, last[p].Sub(now))
			}
			last[p] = now
			s.tracef(m.Name, "is sure of a time that is %v ahead", now.Sub(epoch.Add(s.now)).Round(time.Second))
		}
	}
	if !*over {
		s.after(50*ms, func() { s.watchNodesTimes(last, over) })
	}
}

// A bidder sets one group's key and reads it, at any entry, while the group moves about.
type bidder struct {
	*stage
	group      call.Group
	sent       time.Time // as in a request
	over       *bool
	lastsUntil time.Duration
	lastNow    int64
}

func (b *bidder) play() {
	const life, atLeast = 10 * time.Second, 10*time.Second*7/8 - 3*time.Second
	method, sentAt := pick(b.rand, "start", "now", "look", "look", "look"), b.now
	req := call.Request{
		Group: b.group, Method: method, Argument: encode(argument{Lat: life.Milliseconds()}), ID: strconv.Itoa(b.unique()),
		Timeout: 500 * ms, Sent: pick(b.rand, time.Time{}, b.sent),
	}
	entry := pick(b.rand, b.machines...)
	if entry.process != nil && b.chance(0.2) {
		entry.operate(moving(b.group, entry), func(*call.Error) {})
	}
	b.send(entry, req, func(reply call.Reply) {
		var got auctionState
		switch {
		case *b.over:
			return
		case reply.Err != nil || json.Unmarshal(reply.Result, &got) != nil:
		case method != "look":
			if got.Now < b.lastNow {
				b.failf("the time of %s has fallen by %d ms at %s", b.group, b.lastNow-got.Now, reply.Node)
			}
			if b.lastNow = got.Now; method == "start" {
				b.lastsUntil = sentAt + atLeast
			}
		case got.Open:
			b.stats["keys seen alive"]++
		case b.now < b.lastsUntil:
			b.failf("the key of %s has ended at %s, %v before it may", b.group, reply.Node, b.lastsUntil-b.now)
		}
		b.after(b.upTo(400*ms), b.play)
	})
}
