package sim

import (
	"time"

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

var _ = tell(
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
		slow.skew, s.b.skew = -8*time.Second, -8*time.Second // by more, and the others would follow
		s.pass(10 * time.Second)
		before := a.call(s.owner, "now", argument{})
		s.demand("move", moving(a.name, slow))
		if after := a.call(s.owner, "now", argument{}); after.Now < before.Now {
			s.failf("the time has gone back by %d ms", before.Now-after.Now)
		}
		s.setClocks(0)
	}, []string{"a group goes back by half of the clocks"}},
)
