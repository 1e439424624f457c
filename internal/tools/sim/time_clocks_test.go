package sim

import (
	"encoding/json"
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
)

func init() {
	open := func(c *invocation) bool { return c.text("open") != nil }
	prolong := func(c *invocation) object {
		c.emit(function.Effect{Op: function.Put, Key: "open", Value: []byte("yes"), At: c.now() + c.arg.Lat})
		return object{"open": true, "now": c.now()}
	}
	tick := func(c *invocation) object {
		c.add(c.arg.Key, 1)
		c.world.stats["ticks"]++
		c.overruns = c.arg.Item == poison
		return object{}
	}
	functions["auction"] = native{level: call.Strict, methods: map[string]method{
		"start": {true, prolong},
		"bid": {true, func(c *invocation) object {
			if !open(c) {
				return object{"now": c.now()}
			}
			return prolong(c)
		}},
		"look": {false, func(c *invocation) object { return object{"open": open(c)} }},
		"now":  {false, func(c *invocation) object { return object{"now": c.now()} }},
		"repeat": {true, func(c *invocation) object {
			c.emit(function.Effect{Op: function.SetTimer, Key: c.arg.Key, Method: "tick", Value: c.Argument, At: c.now() + c.arg.Lat, N: c.arg.N})
			return object{}
		}},
		"tick":    {true, tick},
		"receive": {true, tick},
		"stop": {true, func(c *invocation) object {
			c.emit(function.Effect{Op: function.CancelTimer, Key: c.arg.Key})
			return object{}
		}},
		"ticks": {false, func(c *invocation) object { return object{"ticks": c.count(c.arg.Key)} }},
	}}
}

// auction is a group at the stage's owner, that the checker doesn't hear of.
type auction struct {
	*stage
	name call.Group
}

type auctionState struct {
	Open       bool
	Now, Ticks int64
}

func newAuction(s *stage) auction { return newAuctionAt(s, call.Strict) }

func newAuctionAt(s *stage, level call.Level) auction {
	a := auction{s, call.Group{Function: "auction", Name: "lamp"}}
	s.deployAs("auction", "auction", function.AnyPlayer)
	s.demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(a.name, level, done) })
	s.write(a.name, "stop", argument{Key: "none"})
	s.demand("move", moving(a.name, s.owner))
	s.pass(time.Second)
	return a
}

func (a auction) begin(entry *machine, method, id string, arg argument, done func(auctionState)) {
	a.send(entry, call.Request{Group: a.name, Method: method, Argument: encode(arg), ID: id, Timeout: 20 * time.Second}, func(reply call.Reply) {
		var result auctionState
		if json.Unmarshal(reply.Result, &result) != nil {
			a.failf("%s fails: %v", method, reply.Err)
		}
		done(result)
	})
}

func (a auction) call(entry *machine, method string, arg argument) auctionState {
	return outcome(a.world, func(done func(auctionState)) { a.begin(entry, method, "call "+strconv.Itoa(a.unique()), arg, done) })
}

// beginSlowly has a call run on a worker, for one to eight seconds.
func (a auction) beginSlowly(method, id string, arg argument) {
	a.slowCalls, a.slowTime = 1, 8*time.Second
	a.begin(a.owner, method, id, arg, func(auctionState) {})
	a.pass(20 * ms)
	a.slowCalls = 0
}

// changeOwner is a move, or the owner's death.
func (a auction) changeOwner() {
	pick(a.rand, func() { a.demand("move", moving(a.name, a.a)) }, a.owner.crash)()
}

// jump sets every clock, and has the operator accept that.
func (s *stage) jump(skew time.Duration) {
	setClocks(s.machines, skew)
	s.acceptClocks(s.machines)
}

var _ = timeStories.tell(
	story{"a key ends while a slow write renews it", strict, func(s *stage) {
		a := newAuctionAt(s, pick(s.rand, call.Strict, call.Bounded))
		a.call(s.owner, "start", argument{Lat: 200})
		a.beginSlowly("bid", "bid", argument{Lat: 60_000})
		s.pass(500 * ms)
		during := a.call(s.owner, "look", argument{})
		if s.pass(s.slowTime); !during.Open && a.call(s.owner, "look", argument{}).Open {
			s.failf("an auction was over, and is open again")
		}
	}, []string{"a read's time passes that of a slow write"}},

	story{"a read has the ID of a slow one that is under way", strict, func(s *stage) {
		a := newAuction(s)
		a.beginSlowly("now", "poll", argument{})
		s.pass(200 * ms)
		between := a.call(s.owner, "now", argument{})
		last := outcome(s.world, func(done func(auctionState)) { a.begin(s.c, "now", "poll", argument{}, done) })
		if s.pass(s.slowTime); last.Now < between.Now {
			s.failf("the time has gone back by %d ms", between.Now-last.Now)
		}
	}, []string{"reads under one ID share a time"}},

	story{"a group leaves an owner whose clock is ahead, after a read of the time", strict, func(s *stage) {
		a := newAuction(s)
		s.owner.skew = 900 * ms
		before := a.call(s.owner, "now", argument{})
		if a.changeOwner(); a.call(s.a, "now", argument{}).Now < before.Now {
			s.failf("the time has gone back")
		}
	}, []string{"a new owner goes by its own clock", "a read keeps its time to itself"}},

	story{"a group leaves an owner whose clock is ahead, after a read of a key that has ended", strict, func(s *stage) {
		a := newAuction(s)
		a.call(s.owner, "start", argument{Lat: 850})
		s.owner.skew = 900 * ms
		before := a.call(s.owner, "look", argument{})
		if a.changeOwner(); before.Open || a.call(s.a, "look", argument{}).Open {
			s.failf("an auction should be over, and stay so")
		}
	}, nil},

	story{"a timer repeats while the clocks are ahead, and after they are put right", strict, func(s *stage) {
		a, beat := newAuction(s), argument{Key: "beat", Lat: 5000, N: 5000}
		a.call(s.owner, "repeat", beat)
		s.jump(3 * time.Hour)
		s.pass(10 * time.Second)
		restarts := s.chance(0.5)
		for _, m := range s.machines {
			if m.skew = 0; restarts {
				s.restart(m)
			}
		}
		s.acceptClocks(s.machines)
		s.pass(15 * time.Second)
		before := s.stats["ticks"]
		if s.pass(11 * time.Second); s.stats["ticks"] < before+2 {
			s.failf("the timer sleeps")
		}
		a.call(s.a, "stop", beat)
	}, []string{"timer waits for a clock that was ahead"}},

	story{"a timer is due among slow calls and a slow repeating timer", strict, func(s *stage) {
		a, beat := newAuction(s), argument{Key: "beat", Lat: 100, N: 100}
		a.call(s.owner, "repeat", beat)
		a.call(s.owner, "repeat", argument{Key: "alarm", Lat: 2000})
		s.slowCalls, s.slowTime = 1, 900*ms
		until := s.now + 10*time.Second
		var bid func(auctionState)
		bid = func(auctionState) {
			if s.now < until {
				a.begin(s.owner, "bid", "bid "+strconv.Itoa(s.unique()), argument{}, bid)
			}
		}
		bid(auctionState{})
		bid(auctionState{})
		s.pass(7 * time.Second)
		if a.call(s.owner, "ticks", argument{Key: "alarm"}).Ticks != 1 {
			s.failf("the timer is five seconds late")
		}
		s.slowCalls = 0
		s.pass(until - s.now + time.Second)
		a.call(s.owner, "stop", beat)
	}, nil},

	story{"a timer and a message pass the limit on their time", posting, func(s *stage) {
		a, endless := newAuction(s), argument{Key: "endless", Item: poison, Lat: 100}
		a.call(s.owner, "repeat", endless)
		if s.pass(2 * time.Second); s.owner.status().Failed != 1 {
			s.failf("the timer isn't listed as failed")
		}
		a.call(s.owner, "stop", endless)
		s.send(s.owner, call.Request{Group: s.g.Group, Method: "send", Argument: encode(argument{Player: "auction", Key: a.name.Name, Item: poison})}, func(call.Reply) {})
		runs := s.owner.status().Counters.Runs
		s.within(time.Second, func() bool { return s.owner.status().Counters.Runs > runs })
		s.slowCalls, s.slowTime = 1, 48*time.Second // which is longer than the sender waits
		if !s.within(s.slowTime+10*time.Second, func() bool { return s.owner.status().Failed == 1 }) {
			s.failf("the message isn't listed as failed")
		}
		s.slowCalls = 0
		s.pass(s.slowTime)
		s.discard(a.name.Name, s.awaitFailed(1))
	}, nil},
)

// restartWithClock restarts a node beside an absent regional, with another clock than it had, and demands that it keeps the true time.
func (s *stage) restartWithClock(m *machine, before, after time.Duration) {
	m.skew = before
	s.restart(m)
	s.pass(5 * time.Second)
	s.byName["r2"].crash()
	s.pass(2 * time.Second)
	m.skew = after
	s.restart(m)
	s.pass(5 * time.Second)
	if off := ask(m.process, (*node.Node).Time).Sub(epoch.Add(s.now)); off.Abs() > time.Second {
		s.failf("%s goes by a time that is %v ahead", m.Name, off)
	}
	m.skew = 0
}

var _ = timeStories.tell(
	story{"an edge restarts with its clock put right, while a regional is down", strict, func(s *stage) {
		s.restartWithClock(s.c, -time.Hour, 0)
	}, nil},

	story{"a regional restarts with a wrong clock, while another is down", strict, func(s *stage) {
		s.restartWithClock(s.byName["r1"], 0, time.Hour)
	}, nil},
)
