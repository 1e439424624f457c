package sim

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/wire"
)

func points(c *invocation) object { return object{"count": c.count("points")} }

func addPoints(c *invocation) object {
	const key = "points"
	if c.arg.Lat == 0 {
		return object{"count": c.add(key, c.arg.N)}
	}
	old, _ := c.State.Entry(key)
	c.emit(function.Effect{Op: function.AddFor, Key: key, N: c.arg.N, At: cmp.Or(old.Expires, c.endOf(c.arg.Lat))})
	return object{"count": c.count(key) + c.arg.N}
}

// score is AddFor or, with no lifetime, Add.
func (s *stage) score(at *machine, sign call.Group, n int, lifetime time.Duration, want int) {
	add := invoking(sign, "score", fmt.Sprintf(`{"n":%d,"lat":%d}`, n, lifetime.Milliseconds()), "")
	add.Sent = untold
	s.expect(at.Name, add, fmt.Sprintf(`{"count":%d}`, want))
}

func (s *stage) healsWithPoints(sign call.Group, want int) {
	s.heal()
	s.pass(6 * time.Second)
	for _, m := range []*machine{s.owner, s.c} {
		s.expect(m.Name, invoking(sign, "points", "{}", ""), fmt.Sprintf(`{"count":%d}`, want))
	}
	setClocks(s.machines, 0)
}

// reward sets a key, which has a lifetime only if there are points.
func reward(c *invocation) object {
	put := function.Effect{Op: function.Put, Key: c.arg.Key, Value: []byte("x")}
	if c.count("points") > 0 {
		put.At = c.endOf(c.arg.Lat)
	}
	c.emit(put)
	return object{}
}

// freezeAfterResend has a write run on both sides of a cut, so that the owner will run the site's next ones again.
func (s *stage) freezeAfterResend() call.Group {
	sign := s.signAt(s.c)
	s.isolate(s.c)
	s.pass(3 * time.Second)
	resent := invoking(sign, "reward", `{"key":"second"}`, s.timedID(0))
	s.expect(s.c.Name, resent, "{}")
	s.expect(s.owner.Name, resent, "{}")
	s.freezeTogether([]*machine{s.c})
	return sign
}

// healProbesFirst gives cut-off nodes the time before they can push a write, or take a group over.
func (s *stage) healProbesFirst(inside []*machine) {
	var others []wire.Kind
	for kind := wire.Call; kind < 64; kind++ {
		others = append(others, kind)
	}
	s.heal()
	for _, m := range inside {
		s.drop(m, anyone, others...)
	}
	s.pass(3 * time.Second)
}

var _ = timeStories.tell(
	wokenOwnerMerges,

	story{"the owner runs again a write that a frozen site has dated", causal, func(s *stage) {
		sign := s.freezeAfterResend()
		s.expect(s.c.Name, showing(sign, untold), "{}")
		s.heal()
		s.lastsTwentySeconds(sign)
		s.c.skew = 0
	}, []string{"a second run keeps its site's lagging time"}},

	story{"the owner runs again the writes by which a frozen site has begun two counters in turn", causal, func(s *stage) {
		sign := s.freezeAfterResend()
		s.score(s.c, sign, 1, time.Second, 1)
		s.pass(2 * time.Second)
		s.score(s.c, sign, 20, 20*time.Second, 20)
		s.score(s.c, sign, 300, 20*time.Second, 320)
		s.healsWithPoints(sign, 320)
	}, []string{"a second run finds a value whose end was put off past it"}},

	story{"only the owner's run of a frozen site's write sets an end", causal, func(s *stage) {
		sign := s.freezeAfterResend()
		s.score(s.owner, sign, 1, 0, 1)
		reward := showing(sign, untold)
		reward.Method = "reward"
		s.expect(s.c.Name, reward, "{}")
		s.heal()
		s.after(s.upTo(time.Second), s.drop(s.b, s.c, wire.Ping, wire.Pong))
		s.lastsTwentySeconds(sign)
		s.c.skew = 0
	}, []string{"a write that set no end leaves with its time unchecked"}},

	story{"a late add meets the next counter at a new owner whose clock is a little slow", causal, func(s *stage) {
		sign := s.signAt(s.c)
		s.setClock(s.owner, 900*ms)
		s.setClock(s.a, -900*ms)
		began := s.now
		s.score(s.owner, sign, 1, 10*time.Second, 1)
		s.pass(3 * time.Second)
		s.isolate(s.c)
		s.pass(3 * time.Second)
		s.score(s.c, sign, 500, 10*time.Second, 501)
		s.pass(began + 10100*ms - s.now)
		s.score(s.owner, sign, 1, time.Hour, 1)
		s.mustWork(s.command(s.b, moving(sign, s.a)))
		s.healsWithPoints(sign, 1)
	}, []string{"a new owner merges by its own clock"}},

	story{"a cut-off site adds to its owner's counter, and is frozen past its end", causal, func(s *stage) {
		sign, next := s.signAt(s.c), s.rand.IntN(2)
		s.score(s.c, sign, 1, 20*time.Second, 1)
		s.pass(3 * time.Second)
		inside := s.cutOffSite()
		s.score(s.c, sign, 500, 20*time.Second, 501)
		if s.chance(0.5) {
			s.keepsMemory = true
			s.restart(s.c)
		}
		if s.freezeTogether(inside); next > 0 {
			s.score(s.owner, sign, next, time.Hour, next)
		}
		s.healProbesFirst(inside)
		s.healsWithPoints(sign, next)
	}, []string{"a leap moves an end that an add had only found"}},

	story{"a cut-off site begins a counter after a freeze, and adds to it", causal, func(s *stage) {
		sign := s.signAt(s.c)
		s.freezeTogether(s.cutOffSite())
		s.score(s.c, sign, 1, 20*time.Second, 1)
		s.score(s.c, sign, 20, 20*time.Second, 21)
		s.score(s.c, sign, 300, 0, 321)
		if s.chance(0.5) {
			s.keepsMemory = true
			s.restart(s.c)
		}
		s.healsWithPoints(sign, 321)
	}, []string{"an add stays behind when its counter's end is moved"}},

	story{"a site begins two counters in turn after a freeze, and has the time before its owner has them", causal, func(s *stage) {
		sign := s.signAt(s.c)
		rejoin := s.isolate(s.c)
		s.pass(3 * time.Second)
		s.freezeTogether([]*machine{s.c})
		s.score(s.c, sign, 1, time.Second, 1)
		s.pass(2 * time.Second)
		s.score(s.c, sign, 20, time.Minute, 20)
		s.drop(s.c, anyone, wire.Call, wire.Hold)
		rejoin()
		s.pass(6 * time.Second)
		s.expect(s.c.Name, invoking(sign, "points", "{}", ""), `{"count":20}`)
		s.healsWithPoints(sign, 20)
	}, []string{"a moved end passes an add that came after it"}},
)

// A woken node takes the group over only in some takes.
func TestAnOwnerThatHasJustWokenDropsAnAddToAnEndedCounter(t *testing.T) {
	for seed := uint64(1); seed <= 100; seed++ {
		if failure := wokenOwnerMerges.take(seed); failure != "" {
			t.Fatal(failure)
		}
	}
}

var wokenOwnerMerges = story{"a cut-off site adds to a counter, is frozen past its end, and wakes as the cut ends", causal, func(s *stage) {
	sign := s.signAt(s.c)
	s.score(s.c, sign, 1, 20*time.Second, 1)
	s.pass(3 * time.Second)
	s.isolate(s.c, s.d)
	s.pass(3 * time.Second)
	s.score(s.c, sign, 500, 20*time.Second, 501)
	s.keepsMemory = true
	s.restart(s.c)
	s.freezeTogether([]*machine{s.c, s.d})
	s.score(s.owner, sign, 1, time.Hour, 1)
	s.healsWithPoints(sign, 1)
}, nil}

var _ = timeStories.tell(story{"a voter is frozen past a counter's end, takes over, and gets a cut-off site's add", causal, func(s *stage) {
	sign := s.signAt(s.c)
	g, own := &group{Group: sign, level: call.Causal}, s.g
	s.g = g
	s.settleOn(s.owner, s.a, s.b)
	s.g = own
	s.score(s.c, sign, 1, 20*time.Second, 1)
	s.pass(3 * time.Second)
	rejoin := s.isolate(s.c)
	s.pass(3 * time.Second)
	s.score(s.c, sign, 500, 20*time.Second, 501)
	for _, regional := range s.allOf(member.Regional) {
		s.drop(regional, s.a, wire.Pong) // which would give it the time
	}
	s.freezeTogether([]*machine{s.a})
	s.score(s.owner, sign, 1, time.Hour, 1)
	s.pass(time.Second) // in which it catches up
	s.a.campaign(g)
	s.pass(100 * ms)
	rejoin()
	s.pass(5 * time.Second)
	s.healsWithPoints(sign, 1)
}, []string{"an owner merges by a time that its group has left"}})
