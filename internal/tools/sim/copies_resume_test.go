package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/city"
	"tagalong/internal/wire"
)

// cutPower stops some machines together, and starts every one that is down a while later.
func (s *stage) cutPower(machines []*machine, outage time.Duration) {
	for _, m := range machines {
		m.crashKeeping(0)
	}
	s.pass(outage)
	for _, m := range s.machines {
		m.start()
	}
}

// keepsItsTime demands that a strict group's time doesn't go back over a fault.
func (s *stage) keepsItsTime(a auction, fault func()) {
	before := a.call(s.owner, "now", argument{})
	fault()
	if after := a.call(s.owner, "now", argument{}); after.Now < before.Now {
		s.failf("the time has gone back by %d ms", before.Now-after.Now)
	}
}

var _ = copiesStories.tell(
	story{"an owner starts with its clock ahead, and is called at once", strict, func(s *stage) {
		a := newAuction(s)
		a.call(s.owner, "start", tenMinutes)
		s.owner.skew = 3 * time.Hour
		s.restart(s.owner)
		s.pass(s.upTo(30 * ms))
		if bid := a.call(s.owner, "bid", tenMinutes); !bid.Open {
			s.failf("a write finds a key absent that has ten minutes to live")
		}
	}, nil},

	story{"every node but one regional restarts into a jump", strict, func(s *stage) {
		a := s.openAuction()
		setClocks(s.machines, 3*time.Hour)
		s.cutPower(slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m == s.b }), s.upTo(5*time.Second))
		a.lastsItsTime()
		s.demandTime(s.machines, 0)
	}, []string{"a node that starts ignores the regionals' time"}},

	story{"every node but two edges restarts into a jump, and those answer late", strict, func(s *stage) {
		a := s.openAuction()
		setClocks(s.machines, 3*time.Hour)
		s.cutPower(append(s.allOf(member.Regional), s.owner, s.a), s.upTo(5*time.Second))
		s.after(s.upTo(time.Second), s.isolate(s.c, s.d))
		a.lastsItsTime()
		s.demandTime(s.machines, 0)
	}, []string{"a node that starts ignores the edges' time", "a node resumes before its neighbours can answer"}},

	story{"every node restarts but one edge, whose time is ahead", strict, func(s *stage) {
		s.c.leap(50 * time.Second)
		others := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m == s.c })
		s.cutPower(others, time.Second)
		s.pass(3 * time.Second)
		s.keepTrueTime(others, 5*time.Second)
		s.jump(0)
	}, []string{"one edge sets the time", "one edge shows how far the time has come"}},

	story{"the power is cut for days", strict, func(s *stage) {
		a := s.openAuction()
		pick(s.rand, s.machines...).skew = pick(s.rand, -time.Hour, time.Hour, -10*365*24*time.Hour)
		s.cutPower(s.machines, 72*time.Hour)
		a.awaitsOperator()
		if state, err := a.try(s.a, "look", argument{}, time.Time{}); err == nil {
			s.failf("a key that may have ended is read as %+v", state)
		}
		s.demand("accepting the clocks", (*node.Node).AcceptClocks)
		s.pass(time.Second)
		if a.call(s.a, "look", argument{}).Open {
			s.failf("a key that was saved for ten minutes has lasted for days")
		}
		s.pass(time.Second)
		s.demandTime(s.machines, 0)
	}, nil},

	story{"the power is cut, and half of the regionals boot with slow clocks", strict, func(s *stage) {
		slow, _ := s.withFourRegionals()
		s.keepsItsTime(newAuction(s), func() {
			setClocks(slow, -time.Hour)
			s.cutPower(s.machines, s.upTo(time.Minute))
			s.pass(3 * time.Second)
		})
		s.demandNoLead(s.machines)
	}, []string{"the time has no floor"}},

	story{"half of the regionals restart with slow clocks, beside one that is unheard", strict, func(s *stage) {
		slow, right := s.withFourRegionals()
		s.keepsItsTime(newAuction(s), func() {
			setClocks(slow, -time.Hour)
			s.drop(right[0], anyone, wire.Pong)
			for _, m := range append(slow[:2:2], s.owner) {
				s.restart(m)
				s.pass(5 * time.Second)
			}
		})
		s.demandTime(s.machines, 0)
	}, nil},

	story{"the power is cut, and half of the regionals boot with clocks that are ahead", strict, func(s *stage) {
		wrong, right := s.withFourRegionals()
		setClocks(wrong, time.Hour)
		s.cutPower(s.machines, time.Second)
		s.after(s.upTo(4*time.Second), s.drop(right[0], anyone, wire.Pong))
		s.pass(10 * time.Second)
		s.demandNoLead(s.machines)
	}, nil},

	story{"the power is cut, and the first regional to boot has its clock ahead", strict, func(s *stage) {
		a := s.openAuction()
		for _, m := range s.machines {
			m.crashKeeping(0)
		}
		s.b.skew = 3 * time.Hour
		s.b.start()
		s.pass(5 * time.Second)
		s.heal()
		a.lastsItsTime()
	}, nil},

	story{"the power is cut in an idle cluster, and every clock is then behind the stop", strict, func(s *stage) {
		a := newAuction(s)
		s.pass(40 * time.Second)
		setClocks(s.machines, pick(s.rand, -10*365*24*time.Hour, -time.Hour-30*time.Second))
		s.cutPower(s.machines, time.Hour)
		a.awaitsOperator()
		s.jump(0)
	}, []string{"an idle regional keeps no floor"}},

	story{"edges go on without the regionals, and then all restart with slow clocks", strict, func(s *stage) {
		a := newAuction(s)
		s.await(progressWithin, func() string {
			s.owner.process.post(func() { s.owner.process.node.Reconfigure(a.name, []string{s.owner.Name, s.a.Name, s.c.Name}) })
			s.pass(time.Second)
			if s.c.disk.voterOf(a.name) == nil {
				return "the group doesn't move"
			}
			return ""
		})
		for _, m := range s.allOf(member.Regional) {
			m.crashKeeping(0)
		}
		s.pass(25 * time.Second)
		s.keepsItsTime(a, func() {
			setClocks(s.machines, pick(s.rand, -time.Hour, -20*time.Second))
			s.cutPower(s.machines, time.Second)
			a.awaitsOperator()
			setClocks(s.machines, 0)
			s.pass(2 * time.Second)
		})
		s.jump(0)
	}, []string{"edges keep no floor"}},

	story{"an edge restarts with a slow clock, and is cut off alone or with one whose time is ahead", strict, func(s *stage) {
		s.pass(10 * time.Second)
		s.do(s.owner, s.put())
		s.c.leap(50 * time.Second)
		s.isolate(pick(s.rand, []*machine{s.owner}, []*machine{s.owner, s.c})...)
		s.owner.skew = -time.Hour
		s.restart(s.owner)
		for range 10 {
			if s.pass(500 * ms); s.owner.timeAhead() < -2*time.Second || s.owner.timeAhead() > 7*time.Second {
				s.failf("it goes by a time that is %v ahead", s.owner.timeAhead())
			}
		}
		s.heal()
		s.jump(0)
	}, nil},

	story{"the power is cut in three metros, and all the clocks of one are wrong", strict, func(s *stage) {
		far := &stage{world: newWorld(calm(smallCity(city.Far, 3, 12, 3, 1)), rand.New(rand.NewPCG(s.rand.Uint64(), 1)), nil)}
		far.found()
		metro := pick(s.rand, far.machines...).Metro
		setClocks(slices.DeleteFunc(slices.Clone(far.machines), func(m *machine) bool { return m.Metro != metro }), pick(s.rand, -time.Minute, time.Hour))
		far.cutPower(far.machines, 10*time.Minute)
		far.pass(3 * time.Second)
		far.demandLag(far.machines)
	}, []string{"a regional reads only its neighbours' clocks"}},

	story{"four regionals found a cluster together, each with another clock", strict, func(s *stage) {
		w := newWorld(calm(smallCity(city.Near, 1, 4, 2, 1)), rand.New(rand.NewPCG(s.rand.Uint64(), 1)), nil)
		for _, m := range w.machines {
			m.skew = w.drawSkew()
		}
		w.found()
		w.awaitOneTime(w.machines)
	}, nil},

	story{"four regionals found a cluster together, with clocks that are under a minute apart", strict, func(s *stage) {
		for range 10 {
			w := newWorld(calm(smallCity(pick(s.rand, city.Near, city.Far), 1+s.rand.IntN(3), 4, 3, 1)), rand.New(rand.NewPCG(s.rand.Uint64(), 1)), nil)
			w.syncTime = between(w.rand, ms, 40*ms)
			for _, m := range w.machines {
				m.skew = w.upTo(time.Minute)
			}
			w.found()
			w.awaitOneTime(w.machines)
		}
	}, nil},

	story{"a node starts, and at first hears only a regional whose time is ahead", strict, func(s *stage) {
		s.pass(10 * time.Second)
		s.b.leap(50 * time.Second)
		s.after(3*time.Second, s.once(s.sever(&cut{blocks: func(from, to *machine) bool { return to == s.c && from != s.b }})))
		s.restart(s.c)
		if s.pass(5 * time.Second); ask(s.c.process, (*node.Node).SureOfTime) {
			s.demandTime([]*machine{s.c}, 0)
		}
		s.pass(50 * time.Second) // in which its time stands still
		s.demandTime([]*machine{s.c}, 0)
		s.jump(0)
	}, nil},

	story{"a cluster is founded by a regional whose clock is wrong", strict, func(s *stage) {
		w := newWorld(calm(smallCity(city.Near, 1, 3, 2, 1)), rand.New(rand.NewPCG(s.rand.Uint64(), 1)), nil)
		founder := w.byName[w.seeds[0].Name]
		founder.skew = pick(s.rand, -time.Hour, time.Hour)
		founder.boot(true)
		for _, m := range w.machines {
			w.pass(3 * time.Second)
			m.start()
		}
		w.await(progressWithin, w.weakness)
		w.pass(3 * time.Second)
		(&stage{world: w}).demandTime(w.machines, 0)
	}, []string{"the founder's clock sets the time"}},
)
