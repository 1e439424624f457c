package sim

import (
	"errors"
	"testing"
	"time"

	"tagalong/internal/knownbug"
	"tagalong/internal/node"
)

var tenMinutes = argument{Key: "alarm", Lat: (10 * time.Minute).Milliseconds()}

func (a auction) withAlarm() auction {
	a.call(a.owner, "repeat", tenMinutes)
	return a
}

// meetWrongClocks opens an auction for ten minutes, and then has some clocks go three hours ahead.
func (a auction) meetWrongClocks(wrong []*machine, restart bool) auction {
	s := a.stage
	s.demand("move", moving(a.name, pick(s.rand, s.owner, s.byName["r1"], s.b)))
	a.call(s.owner, "start", tenMinutes)
	for _, m := range wrong {
		if m.skew = 3 * time.Hour; restart {
			s.restart(m)
		}
	}
	s.pass(10 * time.Second)
	return a
}

// outlives puts the clocks right, and demands that the auction goes on until its true end.
func (a auction) outlives() {
	if a.setClocks(0); !a.call(a.a, "look", argument{}).Open {
		a.failf("the key is gone")
	}
	a.call(a.a, "stop", argument{Key: "alarm"})
	a.sleep(10 * time.Minute)
	a.await(progressWithin, func() string {
		if info, _ := a.inspect(a.a, &group{Group: a.name}); info.Bytes > 0 {
			return "the key outlasts its true end"
		}
		return ""
	})
}

// endedEarly says what a call would find wrong with an auction that has minutes to go.
func (a auction) endedEarly() error {
	if !a.call(a.a, "look", argument{}).Open {
		return errors.New("a key that was saved for ten minutes is absent after ten seconds")
	}
	if a.call(a.a, "ticks", argument{Key: "alarm"}).Ticks > 0 {
		return errors.New("a timer that was set for ten minutes has rung after ten seconds")
	}
	return nil
}

func (s *stage) regionals(names ...string) (machines []*machine) {
	for _, name := range names {
		machines = append(machines, s.byName[name])
	}
	return machines
}

func (s *stage) demandTrueTime() {
	for _, m := range s.machines {
		if off := ask(m.process, (*node.Node).Time).Sub(epoch.Add(s.now)); off.Abs() > time.Second {
			s.failf("%s goes by a time that is %v ahead", m.Name, off)
		}
	}
}

var _ = tell(
	story{"most regionals' clocks jump past a key's end, and are put right", strict, func(s *stage) {
		a := newAuction(s).withAlarm().meetWrongClocks(s.regionals("r1", "r2"), s.chance(0.5))
		s.restart(pick(s.rand, s.machines...))
		s.pass(10 * time.Second)
		if err := a.endedEarly(); err != nil {
			s.failf("%v", err)
		}
		s.demandTrueTime()
		a.outlives()
	}, []string{"the time jumps with most clocks"}},

	story{"every clock jumps past a key's end, and is put right", strict, func(s *stage) {
		newAuction(s).meetWrongClocks(s.machines, false).outlives()
	}, []string{"a wrong clock removes keys", "a jump of every clock goes unseen"}},

	story{"an owner starts with its clock ahead, and is called at once", strict, func(s *stage) {
		a := newAuction(s)
		a.call(s.owner, "start", tenMinutes)
		s.owner.skew = 3 * time.Hour
		s.restart(s.owner)
		s.pass(s.upTo(30 * ms))
		if bid := a.call(s.owner, "bid", tenMinutes); !bid.Open {
			s.failf("a write finds a key absent that has ten minutes to live")
		}
		s.setClocks(0)
	}, []string{"a call runs by an unchecked clock"}},

	story{"clocks that were always slow are put right one by one", strict, func(s *stage) {
		a := newAuction(s)
		s.setClocks(-3 * time.Hour)
		for _, m := range s.machines {
			s.restart(m)
		}
		for _, i := range s.rand.Perm(len(s.machines)) {
			s.pass(6 * time.Second)
			a.call(s.a, "start", argument{Lat: 1000})
			s.machines[i].skew = 0
		}
		s.pass(10 * time.Second)
		s.demandTrueTime()
	}, nil},

	story{"a slow clock is joined by a second for a while", strict, func(s *stage) {
		for _, m := range s.regionals("r1", "r2") {
			m.skew = -3 * time.Hour
		}
		s.pass(10 * time.Second)
		s.byName["r2"].skew = 0
		s.pass(10 * time.Second)
		s.demandTrueTime()
		s.setClocks(0)
	}, nil},
)

func TestNothingEndsEarlyWhileEveryClockIsAhead(t *testing.T) {
	t.Parallel()
	var early error
	story{kind: strict, play: func(s *stage) {
		early = errors.Join(early, newAuction(s).withAlarm().meetWrongClocks(s.machines, false).endedEarly())
		s.setClocks(0)
	}}.takeAll(t)
	knownbug.Shows(t, "wrong-clocks-end-keys", func() error { return early })
}

// A node that restarts into the jump spares nothing.
func TestAKeyOutlivesARestartWhileEveryClockIsAhead(t *testing.T) {
	t.Parallel()
	var lost error
	story{kind: strict, play: func(s *stage) {
		a := newAuction(s).meetWrongClocks(s.machines, true)
		if s.setClocks(0); !a.call(s.a, "look", argument{}).Open {
			lost = errors.New("a key that was saved for ten minutes is gone after twenty seconds")
		}
	}}.takeAll(t)
	knownbug.Shows(t, "wrong-clocks-end-keys", func() error { return lost })
}
