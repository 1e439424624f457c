package sim

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

var twentySeconds = argument{Lat: 20_000}

// try makes one attempt, which may be refused. Sent is as in a request.
func (a auction) try(entry *machine, method string, arg argument, sent time.Time) (state auctionState, err *call.Error) {
	reply := a.callAt(entry, call.Request{Group: a.name, Method: method, Argument: encode(arg), ID: "try " + strconv.Itoa(a.unique()), Timeout: time.Second, Sent: sent})
	if reply.Err == nil && json.Unmarshal(reply.Result, &state) != nil {
		a.failf("%s gives %s", method, reply.Result)
	}
	return state, reply.Err
}

// mustNotEnd allows a node to refuse.
func (a auction) mustNotEnd(entry *machine) {
	if state, err := a.try(entry, "look", argument{}, time.Time{}); err == nil && !state.Open {
		a.failf("a key has ended early at %s", entry.Name)
	}
}

// startsForGood demands that a key lasts if its write is acknowledged, once the nodes have heard each other again.
func (a auction) startsForGood(entry *machine, sent time.Time) {
	_, err := a.try(entry, "start", twentySeconds, sent)
	a.heal()
	setClocks(a.machines, 0)
	if a.pass(5 * time.Second); err == nil && !a.call(a.a, "look", argument{}).Open {
		a.failf("a key of twenty seconds has ended after five")
	}
}

// awaitsOperator demands that the refusal and every node's status name the command, and that other calls go on.
func (a auction) awaitsOperator() {
	const command = "tagalong time accept"
	a.pass(5 * time.Second)
	if _, err := a.try(a.a, "now", argument{}, time.Time{}); err == nil || err.Code != call.NoQuorum || err.MaybeApplied || !strings.Contains(err.Detail, command) {
		a.failf("a call that needs the time gets %v", err)
	}
	for _, m := range a.machines {
		if doubt := m.status().TimeDoubt; !strings.Contains(doubt, command) {
			a.failf("the status of %s says %q", m.Name, doubt)
		}
	}
	a.stranger().must(a.put(), a.c, progressWithin)
}

// leaveAhead cuts some nodes off while the time follows the clocks back by nine seconds.
func (s *stage) leaveAhead(away ...*machine) (rejoin func()) {
	rejoin = s.isolate(away...)
	for _, m := range s.machines {
		s.setClock(m, -9*time.Second)
	}
	s.pass(80 * time.Second)
	return rejoin
}

// loseProbes keeps from machines that are about to be frozen the probes that would tell them the time as they wake.
func (s *stage) loseProbes(span time.Duration, frozen ...*machine) {
	for _, m := range frozen {
		s.after(span+50*ms, s.drop(anyone, m, wire.Ping))
	}
}

// restartMinutesAhead stops every node, a while after the clocks have gone wrong.
func (s *stage) restartMinutesAhead(after time.Duration) {
	a := s.openAuction()
	setClocks(pick(s.rand, s.machines, s.regionals("r1", "r2")), between(s.rand, 20*time.Second, 9*time.Minute))
	s.pass(after)
	s.cutPower(s.machines, time.Second)
	a.awaitsOperator()
	setClocks(s.machines, 0)
	a.lastsItsTime()
}

var _ = timeStories.tell(
	story{"an owner sets a key as it wakes from a freeze of all its clocks", strict, func(s *stage) {
		a := newAuction(s)
		s.loseProbes(25*time.Second, s.owner)
		s.freeze(s.owner, func() { s.pass(25 * time.Second) }, false)
		s.after(s.upTo(100*ms), s.drop(anyone, s.owner, wire.Pong))
		a.startsForGood(s.owner, pick(s.rand, time.Time{}, untold, epoch))
	}, []string{"a run needs no corroboration of its time"}},

	story{"an owner begins a slow write as it wakes from a freeze of all its clocks", strict, func(s *stage) {
		a := newAuction(s)
		s.loseProbes(25*time.Second, s.owner)
		s.freeze(s.owner, func() { s.pass(25 * time.Second) }, false)
		a.beginSlowly("start", "slow", twentySeconds)
		if s.pass(s.slowTime + 2*time.Second); !a.call(s.a, "look", argument{}).Open {
			s.failf("a key of twenty seconds has ended after ten")
		}
		s.owner.skew = 0
	}, []string{"a run outlasts a leap of the time"}},

	story{"an owner sets a key as it wakes from a freeze, along with its neighbours", strict, func(s *stage) {
		a, frozen, sent := newAuction(s), s.allOf(member.Edge), untold
		if s.chance(0.5) {
			frozen, sent = append(frozen, pick(s.rand, s.allOf(member.Regional)...)), time.Time{}
		}
		s.loseProbes(30*time.Second, frozen...)
		s.freezeTogether(frozen)
		a.startsForGood(s.owner, sent)
	}, []string{"corroborators of one kind will do", "two corroborators outweigh a caller that is ahead"}},

	story{"an owner wakes from a freeze, is probed, and sets a key for a caller that lags by as much", strict, func(s *stage) {
		a := newAuction(s)
		s.freeze(s.owner, func() { s.pass(25 * time.Second) }, false)
		s.pass(ms) // in which it reads what has come, but can have no answer
		if _, err := a.try(s.owner, "start", twentySeconds, s.callerAhead(s.owner.skew)); err == nil {
			s.pass(5 * time.Second)
			a.mustNotEnd(s.a)
		}
		s.owner.skew = 0
	}, nil},

	story{"an owner wakes from a freeze, and at once sets a key for a caller that lags by as much", strict, func(s *stage) {
		a := newAuction(s)
		s.loseProbes(25*time.Second, s.owner)
		s.freeze(s.owner, func() { s.pass(25 * time.Second) }, false)
		a.startsForGood(s.owner, s.callerAhead(s.owner.skew))
	}, []string{"a caller's clock is corroboration enough"}},

	story{"an owner wakes from a freeze with an entry that has noticed it, and sets a key for a caller that lags by as much", strict, func(s *stage) {
		a := newAuction(s)
		a.call(s.c, "look", argument{})
		s.loseProbes(30*time.Second, s.owner, s.c)
		s.freezeTogether([]*machine{s.owner, s.c})
		s.c.skew = 0
		a.startsForGood(s.c, s.callerAhead(s.owner.skew))
	}, []string{"an entry in doubt is a corroborator"}},

	story{"a far site wakes from a freeze, and at once sets a key for a caller that lags by as much", causal, func(s *stage) {
		sign := s.signAt(s.c)
		s.openFar(sign, s.c)
		s.loseProbes(25*time.Second, s.c)
		s.freeze(s.c, func() { s.pass(25 * time.Second) }, false)
		s.expect(s.c.Name, showing(sign, s.callerAhead(s.c.skew)), "{}")
		s.lastsTwentySeconds(sign)
		s.c.skew = 0
	}, nil},

	story{"a resting node wakes from a freeze of all its clocks, and checks tokens", strict, func(s *stage) {
		s.pass(10 * time.Second)
		m := pick(s.rand, s.machines...)
		s.freeze(m, func() { s.pass(frozenFor) }, false)
		if s.pass(250 * ms); m.tokensAreLate() > time.Second {
			s.failf("a token would outlive its end by %v", m.tokensAreLate())
		}
		m.skew = 0
	}, []string{"a probe of a silent peer tells no time"}},

	story{"every regional is frozen with its date, and checks tokens", strict, func(s *stage) {
		s.freezeTogether(s.allOf(member.Regional))
		if s.pass(3 * time.Second); s.b.tokensAreLate() > 2*time.Second {
			s.failf("a token would outlive its end by %v", s.b.tokensAreLate())
		}
		setClocks(s.machines, 0)
	}, []string{"a node in doubt takes tokens that its peers' time has ended"}},

	story{"a life span begins as its owner wakes from a freeze", strict, func(s *stage) {
		s.deployBrief("kv", call.Strict, 20*time.Second)
		g := named("brief", "match")
		s.demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g, call.Strict, done) })
		s.demand("move", moving(g, s.owner))
		s.pass(5 * time.Second)
		s.loseProbes(25*time.Second, s.owner)
		s.freeze(s.owner, func() { s.pass(25 * time.Second) }, s.chance(0.3))
		s.expect(s.owner.Name, firstAdd(g), `{"count":1}`)
		s.pass(10 * time.Second)
		s.expect(s.a.Name, invoking(g, "count", `{"key":"n"}`, ""), `{"count":1}`)
		s.mustEnd(g)
	}, []string{"a life span begins with no corroboration"}},

	story{"a cut-off node wakes from a freeze with its date set", strict, func(s *stage) {
		s.isolate(s.c)
		s.freeze(s.c, func() { s.pass(25 * time.Second) }, true)
		for range 10 {
			if ask(s.c.process, (*node.Node).SureOfTime) {
				s.failf("it goes by a time that is %v ahead", s.c.timeAhead())
			}
			s.pass(time.Second)
		}
	}, []string{"a step of the date raises no doubt"}},

	story{"a key is set at one of two regionals that were frozen, and moves on", strict, func(s *stage) {
		a := newAuction(s)
		s.freezeTogether(s.regionals("r2", "r3"))
		s.pass(5 * time.Second)
		s.demand("move", moving(a.name, s.b))
		a.call(s.b, "start", twentySeconds)
		s.demand("move", moving(a.name, s.a))
		a.mustNotEnd(s.a)
		setClocks(s.machines, 0)
	}, []string{"frozen regionals outvote all other nodes"}},

	story{"a key is set at a regional after all of them were frozen, and their dates are then set", strict, func(s *stage) {
		a := newAuction(s)
		s.freezeTogether(s.allOf(member.Regional))
		s.pass(3 * time.Second)
		s.demand("move", moving(a.name, s.b))
		a.startsForGood(s.b, time.Time{})
		s.demandTime(s.machines, 0)
	}, []string{"frozen regionals ignore the edges"}},

	story{"a key moves to a node that is ahead after a cut", strict, func(s *stage) {
		a := newAuction(s)
		rejoin := s.leaveAhead(s.c)
		a.call(s.owner, "start", argument{Lat: 8000})
		hear := s.drop(anyone, s.c, wire.Pong)
		rejoin()
		s.within(time.Second, func() bool { return !s.c.status().Isolated })
		if ask(s.c.process, (*node.Node).SureOfTime) {
			s.failf("it is back, and goes by a time that is %v ahead of the others'", s.c.timeAhead()-s.b.timeAhead())
		}
		hear()
		s.demand("move", moving(a.name, s.c))
		a.mustNotEnd(s.c)
		s.keepsItsTime(a, func() { s.demand("move", moving(a.name, s.owner)) })
	}, []string{"a node that was cut off trusts its time", "a node serves while its time stands still"}},

	story{"a regional and most edges are ahead after a cut", strict, func(s *stage) {
		a, away := newAuction(s), s.byName["r1"]
		rejoin := s.leaveAhead(away, s.a, s.c, s.d)
		rejoin()
		s.demand("move", moving(a.name, s.b))
		a.call(s.b, "start", argument{Lat: 6000})
		s.demand("move", moving(a.name, s.c))
		a.mustNotEnd(s.c)
		s.pass(2 * time.Second)
		s.demandTime([]*machine{s.b, s.owner}, -9*time.Second)
	}, []string{"a node serves by a time that others dispute", "a node leaps to a time that it has left"}},

	story{"the time follows the regionals' clocks back", strict, func(s *stage) {
		setClocks(s.allOf(member.Regional), -5*time.Second)
		var last time.Time
		for range 4000 {
			now := ask(s.c.process, (*node.Node).Time)
			if now.Before(last) {
				s.failf("the time of an edge has fallen by %v", last.Sub(now))
			}
			last = now
			s.pass(10 * ms)
		}
		s.jump(0)
	}, []string{"a node's time falls"}},

	story{"every node is frozen, and wakes with its date set", strict, func(s *stage) {
		s.freezeTogether(s.machines)
		setClocks(s.machines, 0)
		for range 100 {
			if late := s.c.tokensAreLate(); late > time.Second {
				s.failf("a token would outlive its end by %v", late)
			}
			s.pass(100 * ms)
		}
		s.jump(0)
	}, []string{"tokens go by the cluster's time alone"}},

	story{"the power is cut, and the regionals' clocks then disagree", strict, func(s *stage) {
		a := s.openAuction()
		s.b.skew, s.byName["r1"].skew, s.byName["r2"].skew = pick(s.rand, 3*time.Hour, 9*time.Minute), -24*time.Hour, pick(s.rand, -24*time.Hour, 5*time.Minute)
		s.cutPower(s.machines, time.Second)
		a.awaitsOperator()
		setClocks(s.machines, 0) // which does as well
		a.lastsItsTime()
	}, []string{"one regional sets the time", "clocks that disagree set the time"}},

	story{"every node restarts into clocks that are hours ahead", strict, func(s *stage) {
		a := s.openAuction()
		setClocks(s.machines, 3*time.Hour)
		s.cutPower(s.machines, time.Second)
		a.awaitsOperator()
		if err := s.command(s.b, func(at *node.Node, done func(*call.Error)) { at.HoldMessages(s.g.Group, time.Minute, done) }); err == nil {
			s.failf("messages are held until a date that no node bears out")
		}
		s.jump(0)
		a.lastsItsTime()
	}, []string{"a call runs by an unchecked clock", "clocks are believed after a stop of any length", "an operator's write needs no time"}},

	story{"every process restarts into clocks that are minutes ahead", strict, func(s *stage) {
		s.keepsMemory = true
		s.restartMinutesAhead(0)
	}, []string{"a clock may outrun the uptime in a restart"}},

	story{"the power is cut while the clocks are minutes ahead", strict, func(s *stage) {
		s.keepsMemory = false
		s.restartMinutesAhead(6 * time.Second)
	}, []string{"a clock that was ahead before a stop dates it"}},

	story{"a bound is lowered while the cluster waits for its time", bounded, func(s *stage) {
		s.mustWork(s.deployBound(20 * time.Second))
		s.cutPower(s.machines, time.Hour)
		s.pass(5 * time.Second)
		if s.deployBound(call.DefaultBound) == nil {
			s.failf("its notice is dated an hour ago, and the jump will end the wait for it")
		}
		s.acceptClocks(s.machines)
		s.mustWork(s.deployBound(call.DefaultBound))
	}, nil},

	story{"the edges are back first after a power cut, and one regional's clock has stood still", strict, func(s *stage) {
		const stop = 40 * time.Second
		a, edges := newAuction(s), s.allOf(member.Edge)
		for _, m := range s.machines {
			m.crashKeeping(0)
		}
		s.pass(stop)
		setClocks(edges, pick(s.rand, 0, -stop, -24*time.Hour))
		s.b.skew = -stop
		for _, back := range [][]*machine{edges, s.regionals("r2", "r3"), s.regionals("r1")} {
			for _, m := range back {
				m.start()
			}
			s.pass(5 * time.Second)
			s.demandTokensByTrueTime(s.machines, true)
		}
		a.startsForGood(s.owner, time.Time{})
		s.demandLag(s.machines)
	}, []string{"a node that hears too few regionals goes on from its floor"}},

	story{"a frozen copy is read by a caller whose clock lags", bounded, func(s *stage) {
		if s.readsStaleAfterFreeze(frozenFor + 2*time.Second) {
			s.failf("a read has missed a write from before the freeze")
		}
	}, []string{"a caller's clock counts however it lags"}},

	story{"a copy is frozen for as long as the cluster's time is ahead of the clocks", bounded, func(s *stage) {
		s.jump(frozenFor)
		setClocks(s.machines, 0)
		if s.pass(5 * time.Second); s.readsStaleAfterFreeze(0) {
			s.failf("a read has missed a write from before the freeze")
		}
	}, []string{"every caller goes by the cluster's time"}},
)

// The node then sees just what it would with no freeze, and a caller whose clock is right.
func TestAFrozenCopyKeepsItsBoundForACallerThatLagsByTheFreeze(t *testing.T) {
	showsAt(t, bounded, "lagging-caller-hides-a-freeze", func(s *stage) error {
		if s.readsStaleAfterFreeze(frozenFor) {
			return errors.New("a read has missed a write from before the freeze")
		}
		return nil
	})
}

func TestNoTokenOutlivesItsEndAtANodeWhoseDateWasFrozenToo(t *testing.T) {
	showsAt(t, strict, "frozen-node-takes-ended-tokens", func(s *stage) error {
		s.freeze(s.c, func() { s.pass(frozenFor) }, false)
		if late := s.c.tokensAreLate(); late > time.Second {
			return fmt.Errorf("a token would outlive its end by %v", late)
		}
		return nil
	})
}

// The frozen nodes' time is then the cluster's, though they hear a regional that ran on.
func TestNoTokenOutlivesItsEndAfterMostNodesWereFrozenTogether(t *testing.T) {
	showsAt(t, strict, "frozen-node-takes-ended-tokens", func(s *stage) error {
		regionals, edges := s.allOf(member.Regional), s.allOf(member.Edge)
		frozen := slices.Concat(regionals[1:], edges[1:])
		s.freezeTogether(frozen)
		s.pass(5 * time.Second)
		defer setClocks(s.machines, 0)
		for _, m := range frozen {
			if late := m.tokensAreLate(); !m.timeOfTokens().IsZero() && late > service.ClockReach+timesAgreeWithin {
				return fmt.Errorf("at %s, which has heard its peers, a token would outlive its end by %v", m.Name, late)
			}
		}
		return nil
	})
}

func (m *machine) tokensAreLate() time.Duration {
	return epoch.Add(m.now).Sub(m.timeOfTokens())
}

const frozenFor = 15 * time.Second

// readsStaleAfterFreeze freezes a copy with all its clocks.
func (s *stage) readsStaleAfterFreeze(callerLags time.Duration) bool {
	read := invoking(s.g.Group, "count", `{"key":"n"}`, "")
	for range 20 {
		read.Sent = ask(s.c.process, (*node.Node).Time)
		s.callAt(s.c, read)
		s.pass(100 * ms)
	}
	s.isolate(s.c)
	began := s.now
	s.freeze(s.c, func() {
		s.stranger().must(s.add(0), s.a, failOverWithin)
		s.pass(began + frozenFor - s.now)
	}, false)
	read.Sent, read.Timeout = epoch.Add(s.now-callerLags), time.Second
	return s.callAt(s.c, read).Err == nil
}
