package sim

import (
	"fmt"
	"testing"
	"time"

	"tagalong/internal/node"
	"tagalong/internal/tools/city"
	"tagalong/internal/wire"
)

// outrunNewOwner has every clock jump past a key's end, and moves its group from a node that knows to one that doesn't.
// Deafen keeps the news from the second, and gives what is done at the move.
func (s *stage) outrunNewOwner(deafen func() (atTheMove func())) {
	a := newAuction(s)
	a.call(s.owner, "start", argument{Lat: 30_000})
	if s.chance(0.5) {
		a.withAlarm()
	}
	atTheMove := deafen()
	for _, m := range s.machines {
		m.skew = time.Minute
	}
	s.await(progressWithin, func() string {
		if a.call(s.owner, "look", argument{}).Open {
			return "the owner doesn't follow the clocks"
		}
		return ""
	})
	before := a.call(s.owner, "now", argument{})
	atTheMove()
	s.demand("move", moving(a.name, s.a))
	if after := a.call(s.a, "now", argument{}); after.Now < before.Now {
		s.failf("the time has gone back by %d ms", before.Now-after.Now)
	}
	if a.call(s.a, "look", argument{}).Open {
		s.failf("an auction was over, and is open again")
	}
	a.call(s.a, "stop", argument{Key: "alarm"})
	s.setClocks(0)
}

// withFourRegionals adds one, and splits them in two.
func (s *stage) withFourRegionals() (half, others []*machine) {
	s.addMachine(smallCity(city.Near, 1, 4, 0, 1).Nodes[3]).start()
	s.await(progressWithin, s.weakness)
	s.pass(10 * time.Second)
	all := s.regionals("r1", "r2", "r3", "r4")
	s.rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all[:2], all[2:]
}

// keepsTrueTime demands that no node is misled, even for a moment, once it has had the true time.
func (s *stage) keepsTrueTime(span time.Duration) {
	knew := map[*machine]bool{}
	for range span / (10 * ms) {
		s.pass(10 * ms)
		for _, m := range s.machines {
			if off := ask(m.process, (*node.Node).Time).Sub(epoch.Add(s.now)); off.Abs() <= time.Second {
				knew[m] = true
			} else if knew[m] {
				s.failf("%s goes by a time that is %v ahead", m.Name, off)
			}
		}
	}
}

var _ = tell(
	story{"half of the regionals' clocks go wrong, and are put right", strict, func(s *stage) {
		wrong, _ := s.withFourRegionals()
		for _, skew := range []time.Duration{pick(s.rand, -time.Hour, -12*time.Second, -8*time.Second, 8*time.Second, time.Hour), 0} {
			wrong[0].skew, wrong[1].skew = skew, skew
			s.keepsTrueTime(15 * time.Second)
			s.demandTrueTime()
		}
	}, []string{"a split of the clocks goes to the slow half"}},

	story{"half of the regionals boot with slow clocks", strict, func(s *stage) {
		wrong, right := s.withFourRegionals()
		for _, m := range wrong {
			m.skew = -time.Minute
			s.restart(m)
		}
		lift := s.drop(right[0], anyone, wire.Pong)
		s.pass(time.Second)
		s.demandTrueTime()
		lift()
		s.keepsTrueTime(15 * time.Second)
		s.demandTrueTime()
		s.setClocks(0)
	}, []string{"the first clocks that a node hears outvote the rest"}},

	story{"the power is cut, and half of the regionals boot with clocks that are ahead", strict, func(s *stage) {
		wrong, right := s.withFourRegionals()
		wrong[0].skew, wrong[1].skew = time.Hour, time.Hour
		for _, m := range s.machines {
			s.restart(m)
		}
		s.after(s.upTo(time.Second), s.drop(right[0], anyone, wire.Pong))
		s.pass(10 * time.Second)
		s.demandTrueTime()
		s.setClocks(0)
	}, []string{"a node vouches for the time before it has heard every clock"}},

	story{"a group moves to a node that has yet to hear of a jump ahead", strict, func(s *stage) {
		s.outrunNewOwner(func() func() { return s.drop(anyone, s.a, wire.Pong) })
	}, []string{"a group goes back by old readings of the clocks"}},

	story{"a group moves to a node that can't hear that the last slow clock is put right", strict, func(s *stage) {
		s.outrunNewOwner(func() func() {
			unheard := &cut{only: kindsOf(wire.Pong), blocks: func(from, to *machine) bool { return from.Name == "r1" && to != s.owner }}
			lift := s.once(s.sever(unheard))
			return func() { s.after(4*time.Second, lift) }
		})
	}, []string{"a group goes back by old readings of the clocks"}},

	story{"half of the regionals' clocks fall behind, and a group moves to one of those", strict, func(s *stage) {
		slow := s.addMachine(smallCity(city.Near, 1, 4, 0, 1).Nodes[3])
		slow.start()
		s.await(progressWithin, s.weakness)
		a := newAuction(s)
		a.call(s.owner, "start", argument{Lat: 5000})
		slow.skew, s.b.skew = -8*time.Second, -8*time.Second
		s.pass(10 * time.Second)
		before := a.call(s.owner, "now", argument{})
		s.demand("move", moving(a.name, slow))
		if after := a.call(s.owner, "now", argument{}); after.Now < before.Now {
			s.failf("the time has gone back by %d ms", before.Now-after.Now)
		}
		s.setClocks(0)
	}, nil},

	story{"half of the regionals' clocks fall behind, and a group moves to a slow one that has restarted and can't read them all", strict, func(s *stage) {
		s.withFourRegionals()
		a, slow := newAuction(s), s.byName["r4"]
		a.call(s.owner, "start", argument{Lat: 5000})
		slow.skew, s.b.skew = -12*time.Second, -12*time.Second
		s.pass(10 * time.Second)
		s.drop(s.byName["r2"], slow, wire.Pong)
		s.restart(slow)
		s.pass(10 * time.Second)
		before := a.call(s.owner, "now", argument{})
		s.demand("move", moving(a.name, slow))
		if after := a.call(s.owner, "now", argument{}); after.Now < before.Now {
			s.failf("the time has gone back by %d ms", before.Now-after.Now)
		}
		s.setClocks(0)
	}, []string{"a group goes back by half of the clocks"}},
)

// keepsItsTime demands that a strict group's time doesn't go back over a fault.
func keepsItsTime(fault func(s *stage, slow, right []*machine)) func(*stage) error {
	return func(s *stage) error {
		slow, right := s.withFourRegionals()
		a := newAuction(s)
		a.call(s.owner, "start", argument{Lat: 5000})
		slow[0].skew, slow[1].skew = -time.Hour, -time.Hour
		s.pass(10 * time.Second)
		before := a.call(s.owner, "now", argument{})
		fault(s, slow, right)
		s.pass(20 * time.Second)
		after := a.call(s.owner, "now", argument{})
		s.setClocks(0)
		if after.Now < before.Now {
			return fmt.Errorf("the time has gone back by %d ms", before.Now-after.Now)
		}
		return nil
	}
}

func TestHalfOfTheClocksTakeNoTimeBackAfterAPowerCut(t *testing.T) {
	t.Parallel()
	showsAt(t, strict, "slow-half-wins-after-restarts", keepsItsTime(func(s *stage, _, _ []*machine) {
		for _, m := range s.machines {
			s.restart(m)
		}
	}))
}

func TestHalfOfTheClocksTakeNoTimeBackBesideOneThatIsUnheard(t *testing.T) {
	t.Parallel()
	showsAt(t, strict, "slow-half-wins-after-restarts", keepsItsTime(func(s *stage, slow, right []*machine) {
		s.drop(right[0], anyone, wire.Pong)
		for _, m := range append(slow[:2:2], s.owner) {
			s.restart(m)
			s.pass(5 * time.Second)
		}
	}))
}
