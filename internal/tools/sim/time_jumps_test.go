package sim

import (
	"errors"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/city"
	"tagalong/internal/wire"
)

var tenMinutes = argument{Key: "alarm", Lat: (10 * time.Minute).Milliseconds()}

// openAuction has a key that ends in ten minutes, and a timer that rings then.
func (s *stage) openAuction() auction {
	a := newAuction(s)
	a.call(s.owner, "repeat", tenMinutes)
	s.demand("move", moving(a.name, pick(s.rand, s.owner, s.byName["r1"], s.b)))
	a.call(s.owner, "start", tenMinutes)
	return a
}

// endedEarly says what a call would find wrong with an auction that has minutes to go.
func (a auction) endedEarly() error {
	if !a.call(a.a, "look", argument{}).Open {
		return errors.New("a key that was saved for minutes is absent after seconds")
	}
	if a.call(a.a, "ticks", argument{Key: "alarm"}).Ticks > 0 {
		return errors.New("a timer that was set for ten minutes has rung after seconds")
	}
	return nil
}

// lastsItsTime demands that the auction goes on until its true end, and no longer.
func (a auction) lastsItsTime() {
	for range 2 {
		if err := a.endedEarly(); err != nil {
			a.failf("%v", err)
		}
		a.pass(3 * time.Second)
	}
	a.sleep(10 * time.Minute)
	a.await(progressWithin, func() string {
		if a.call(a.a, "look", argument{}).Open || a.call(a.a, "ticks", argument{Key: "alarm"}).Ticks != 1 {
			return "the auction outlasts its true end"
		}
		return ""
	})
}

func (s *stage) regionals(names ...string) (machines []*machine) {
	for _, name := range names {
		machines = append(machines, s.byName[name])
	}
	return machines
}

// withFourRegionals adds one, and splits them in two.
func (s *stage) withFourRegionals() (half, others []*machine) {
	s.addMachine(smallCity(city.Near, 1, 4, 0, 1).Nodes[3]).start()
	s.await(progressWithin, s.weakness)
	s.pass(10 * time.Second)
	all := s.allOf(member.Regional)
	s.rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all[:2], all[2:]
}

// demandTime holds some running nodes to a time that is so far beyond the true one.
func (s *stage) demandTime(machines []*machine, ahead time.Duration) {
	for _, m := range machines {
		if m.process != nil && (m.timeAhead()-ahead).Abs() > time.Second {
			s.failf("%s goes by a time that is %v ahead, and not %v", m.Name, m.timeAhead(), ahead)
		}
	}
}

// keepTrueTime demands that some nodes aren't misled even for a moment.
func (s *stage) keepTrueTime(machines []*machine, span time.Duration) {
	for range span / (10 * ms) {
		s.pass(10 * ms)
		s.demandTime(machines, 0)
	}
}

// leap has a machine's firmware tell it that it has slept.
func (m *machine) leap(by time.Duration) {
	m.process.bootedAt += by
	m.skew += by
}

// outrunNewOwner has the time jump past a key's end, and moves its group from a node that knows to one that doesn't.
func (s *stage) outrunNewOwner() {
	a := newAuction(s)
	a.call(s.owner, "start", argument{Lat: 30_000})
	if s.chance(0.5) {
		a.call(s.owner, "repeat", tenMinutes)
	}
	hear := s.drop(anyone, s.a, wire.Pong)
	setClocks(s.machines, time.Minute)
	s.demand("accepting the clocks", (*node.Node).AcceptClocks)
	s.await(progressWithin, func() string {
		if a.call(s.owner, "look", argument{}).Open {
			return "the owner doesn't follow the clocks"
		}
		return ""
	})
	before := a.call(s.owner, "now", argument{})
	s.pass(3 * time.Second)
	s.after(s.upTo(4*time.Second), hear)
	s.demand("move", moving(a.name, s.a))
	if after := a.call(s.a, "now", argument{}); after.Now < before.Now {
		s.failf("the time has gone back by %d ms", before.Now-after.Now)
	}
	if a.call(s.a, "look", argument{}).Open {
		s.failf("an auction was over, and is open again")
	}
	a.call(s.a, "stop", argument{Key: "alarm"})
	s.jump(0)
}

// freezeTogether has a hypervisor stop some machines for half a minute, with all their clocks.
func (s *stage) freezeTogether(frozen []*machine) {
	const missed = 30 * time.Second
	for _, m := range frozen {
		resume := m.pause()
		s.after(missed, func() {
			m.process.bootedAt -= missed
			m.skew -= missed
			resume()
		})
	}
	s.pass(missed + ms)
}

var _ = timeStories.tell(
	story{"most regionals' clocks, or all clocks, jump", strict, func(s *stage) {
		a, skew := s.openAuction(), pick(s.rand, 3*time.Hour, 3*time.Hour, 15*time.Second, -15*time.Second, -3*time.Hour)
		wrong := pick(s.rand, s.regionals("r1", "r2"), s.machines)
		setClocks(wrong, skew)
		s.keepTrueTime(s.machines, 15*time.Second)
		if told := time.Duration(wrong[0].status().ClockAheadMs) * ms; (told - skew).Abs() > time.Second {
			s.failf("a clock that is %v ahead is said to be %v", skew, told)
		}
		if s.chance(0.5) {
			setClocks(wrong, 0)
		}
		a.lastsItsTime()
		s.demandTime(s.machines, 0)
	}, []string{"the time jumps with the clocks"}},

	story{"the clocks step by some seconds", strict, func(s *stage) {
		a, skew := newAuction(s), pick(s.rand, -8*time.Second, 8*time.Second)
		setClocks(s.machines, skew)
		last := a.call(s.owner, "now", argument{}).Now
		for began := s.now; s.now < began+90*time.Second; {
			s.pass(2 * time.Second)
			s.demand("move", moving(a.name, pick(s.rand, s.owner, s.a, s.b)))
			now := a.call(s.owner, "now", argument{}).Now
			if now < last || now > last+5000 {
				s.failf("the time has jumped by %d ms", now-last)
			}
			last = now
		}
		s.demandTime(s.machines, skew)
	}, []string{"the time ignores the clocks"}},

	story{"half of the regionals' clocks go wrong, and are put right", strict, func(s *stage) {
		wrong, _ := s.withFourRegionals()
		for _, skew := range []time.Duration{pick(s.rand, -time.Hour, -12*time.Second, -8*time.Second, 8*time.Second, time.Hour), 0} {
			setClocks(wrong, skew)
			s.keepTrueTime(s.machines, 15*time.Second)
		}
	}, []string{"half of the clocks steer the time"}},

	story{"a regional is cut off while its clock is some seconds ahead", strict, func(s *stage) {
		s.b.skew = 8 * time.Second
		s.isolate(s.b, s.c)
		s.keepTrueTime(s.machines, 20*time.Second)
	}, []string{"the clocks in hearing outvote the rest"}},

	story{"a node is cut off while the time follows the clocks back", strict, func(s *stage) {
		s.pass(15 * time.Second)
		away := pick(s.rand, s.machines...)
		end := s.isolate(away)
		for _, m := range s.machines {
			s.setClock(m, -9*time.Second)
		}
		s.pass(40 * time.Second)
		end()
		last := away.timeAhead()
		for range 40 {
			s.pass(100 * time.Millisecond)
			if step := last - away.timeAhead(); step > 300*time.Millisecond {
				s.failf("the time of %s steps back by %v", away.Name, step)
			}
			last = away.timeAhead()
		}
		s.awaitOneTime(s.machines)
	}, []string{"a node that is ahead slows no more than the others"}},
	story{"a node's monotonic clock leaps", strict, func(s *stage) {
		m := pick(s.rand, s.b, s.b, s.c)
		s.pass(pick(s.rand, 0, 10*time.Second))
		m.leap(30 * time.Second)
		s.keepTrueTime(slices.DeleteFunc(slices.Clone(s.machines), func(other *machine) bool { return other == m }), 20*time.Second)
		s.jump(0)
	}, []string{"one regional takes the time ahead"}},

	story{"a machine is told that it has slept for hours", strict, func(s *stage) {
		a := s.openAuction()
		pick(s.rand, s.owner, s.b).leap(3 * time.Hour)
		if err := a.endedEarly(); err != nil {
			s.failf("%v", err)
		}
		s.pass(time.Second)
		s.demandTime(s.machines, 0)
	}, []string{"a node is sure of how long it has slept"}},

	story{"every node is paused for hours, and the monotonic clocks have drifted", strict, func(s *stage) {
		for _, m := range s.machines {
			m.crashKeeping(0)
			m.rate = pick(s.rand, 0.99, 1.01)
		}
		s.heal()
		s.pass(5 * time.Second)
		a := newAuction(s)
		a.call(s.owner, "start", argument{Lat: 100})
		s.demand("move", moving(a.name, s.owner))
		for _, m := range s.machines {
			s.after(3*time.Hour, m.pause())
		}
		s.pass(3 * time.Hour)
		for range 40 {
			now := time.UnixMilli(a.call(s.owner, "now", argument{}).Now)
			if off := now.Sub(epoch.Add(s.now)); off.Abs() > 3*time.Second {
				s.failf("a call has run at a time that is %v ahead", off)
			}
			s.pass(100 * ms)
		}
	}, []string{"the time drifts in a long pause"}},

	story{"every clock jumps while every node is paused", strict, func(s *stage) {
		a := s.openAuction()
		s.after(time.Minute, func() { setClocks(s.machines, 3*time.Hour) })
		s.sleep(2 * time.Minute)
		s.demandTime(s.machines, 0)
		a.lastsItsTime()
	}, []string{"a pause counts as a restart"}},

	story{"a node is frozen, and its date is never set", strict, func(s *stage) {
		s.freeze(pick(s.rand, s.b, s.c), func() { s.pass(20 * time.Second) }, false)
		s.pass(5 * time.Second)
		s.demandTime(s.machines, 0)
	}, []string{"a frozen node stays behind"}},

	story{"most regionals are frozen, and their dates are set a while later", strict, func(s *stage) {
		a, frozen := newAuction(s), pick(s.rand, s.regionals("r2", "r3"), s.allOf(member.Regional))
		s.freezeTogether(frozen)
		before := a.call(s.owner, "now", argument{})
		s.after(6*time.Second, func() { setClocks(frozen, 0) })
		s.demand("move", moving(a.name, s.b))
		if after := a.call(s.b, "now", argument{}); after.Now < before.Now {
			s.failf("the time has gone back by %d ms", before.Now-after.Now)
		}
		s.pass(12 * time.Second)
		s.demandTime(s.machines, 0)
	}, []string{"frozen regionals hold the time back", "a node steps back to the regionals"}},

	story{"a group moves to a node that has yet to hear of an accepted jump", strict, (*stage).outrunNewOwner, nil},

	story{"a group moves to a node that has been frozen, and has yet to notice", strict, func(s *stage) {
		a := newAuction(s)
		s.freeze(s.a, func() { s.pass(20 * time.Second) }, false)
		s.after(time.Second+s.upTo(3*time.Second), s.drop(anyone, s.a, wire.Pong))
		s.keepsItsTime(a, func() { s.demand("move", moving(a.name, s.a)) })
	}, nil},

	story{"a regional is down while a jump back is accepted, and then the power is cut", strict, func(s *stage) {
		s.jump(3 * time.Hour)
		s.pass(time.Second)
		s.b.crash()
		s.jump(0)
		s.pass(time.Second)
		s.after(4*time.Second, s.drop(anyone, s.b, wire.Pong, wire.Changes))
		s.cutPower(s.machines, time.Second)
		if s.pass(2800 * ms); !ask(s.a.process, (*node.Node).SureOfTime) {
			s.failf("the cluster waits for a time that it has given up")
		}
		s.pass(3200 * ms)
		s.demandTime(s.machines, 0)
	}, []string{"floors outlast an accepted jump"}},

	story{"a copy is frozen while the cluster's time is ahead of the clocks", bounded, func(s *stage) {
		s.jump(time.Hour)
		setClocks(s.machines, 0)
		s.useCopy(s.c)
		s.pass(5 * time.Second)
		readAfterFreeze(s, s.c, false, true)
	}, []string{"every caller goes by the cluster's time"}},

	story{"a bounded group is read while the clocks jump to and fro", bounded, func(s *stage) {
		s.useCopy(s.c)
		s.isolate(s.c)
		for range 12 {
			setClocks(s.machines, pick(s.rand, 0, -time.Hour, time.Hour, -900*ms, 5*time.Second))
			if s.chance(0.3) {
				s.demand("accepting the clocks", (*node.Node).AcceptClocks)
			}
			s.do(s.owner, s.put())
			s.pass(s.upTo(500 * ms))
			s.do(pick(s.rand, s.c, s.c, s.d), s.dump())
		}
		s.heal()
		s.jump(0)
	}, nil},
)
