package sim

import (
	"testing"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/wire"
)

// moveUntilJoint begins a move, and returns once a machine has stored its joint config.
func (s *stage) moveUntilJoint(holder *machine, next ...*machine) {
	s.pass(2 * time.Second)
	s.voter(s.g, next...)
	if !s.within(3*time.Second, func() bool { return holder.disk.voterOf(s.g.Group).Header.Config.Joint() }) {
		s.failf("the move has no joint config")
	}
}

// endMoveUnseen has the owner write the config of itself, c and d, of which a and b hear nothing.
func (s *stage) endMoveUnseen() {
	s.moveUntilJoint(s.owner, s.owner, s.c, s.d)
	s.within(3*time.Second, func() bool { return !s.owner.disk.voterOf(s.g.Group).Header.Config.Joint() })
}

// handOverAmidMove returns once the old voters hold a joint state of c, which is among the next ones with d.
func (s *stage) handOverAmidMove() {
	s.moveUntilJoint(s.owner, s.c, s.d, s.byName["r1"])
	for _, m := range []*machine{s.owner, s.a, s.b} {
		s.within(3*time.Second, func() bool { return m.disk.voterOf(s.g.Group).Header.Position.Ballot.Owner == s.c.id() })
	}
}

func (s *stage) writeOnBothSides() {
	s.isolate(s.owner, s.c, s.d)
	for range 4 {
		s.do(s.owner, s.put())
		s.standAndRead(s.a)
		s.standAndRead(s.b)
	}
}

var _ = movesStories.tell(
	story{"most of a move's next voters go out as its joint config is written", strict, func(s *stage) {
		s.moveUntilJoint(s.owner, s.c, s.d, pick(s.rand, s.owner, s.byName["r1"]))
		s.isolate(s.c, s.d)
		s.mustWriteAt(s.a, 2*failOverWithin)
	}, []string{"a move is never taken back"}},

	story{"the owner goes out too, once the old voters have the joint config", strict, func(s *stage) {
		s.moveUntilJoint(s.b, s.c, s.d, s.byName["r1"])
		s.isolate(s.c, s.d)
		s.isolate(s.owner)
		s.mustWriteAt(s.a, 2*failOverWithin)
	}, nil},

	story{"most of a move's next voters are destroyed as it is handed to one of them", strict, func(s *stage) {
		s.delay(s.owner, s.c, wire.Handoff, func() { s.moveUntilJoint(s.owner, s.c, s.d, s.byName["r1"]) })
		s.destroy(s.c)
		s.destroy(s.d)
		s.mustWriteAt(s.a, 2*failOverWithin)
	}, nil},

	story{"most of a move's next voters are destroyed, and removed with no override", strict, func(s *stage) {
		put := s.putEverywhere()
		s.moveUntilJoint(s.owner, s.c, s.d, s.byName["r1"])
		s.destroy(s.c)
		s.destroy(s.d)
		s.mustWriteAt(s.owner, 8*time.Second)
		for _, m := range []*machine{s.c, s.d} {
			if refusals := s.removeDead(s.b, m); len(refusals) > 0 {
				s.failf("%s isn't removed: %v", m.Name, refusals)
			}
		}
		s.awaitGate(30*time.Second, plainStatus)
		s.mustWriteAt(s.owner, failOverWithin)
		s.mustHold(s.owner, put)
		s.setStanding(member.Active, s.c, s.d)
	}, nil},

	// The others hold just what they do when c and d are destroyed before that. So they mustn't go on then either.
	story{"a next voter takes a move over, and ends it with just one other", strict, func(s *stage) {
		s.handOverAmidMove()
		inside := func(m *machine) bool { return m == s.c || m == s.d }
		s.once(s.sever(&cut{blocks: func(from, to *machine) bool { return inside(from) != inside(to) && !s.amidMove(s.c) }}))
		s.within(time.Second, func() bool { return !s.amidMove(s.d) })
		s.mustWriteAt(s.c, failOverWithin)
		for _, m := range []*machine{s.owner, s.a, s.b} {
			if !s.amidMove(m) {
				s.failf("%s has heard of the move's end", m.Name)
			}
			s.standAndRead(m)
		}
	}, nil},

	story{"an owner ends a move, unseen by the other old voters", strict, func(s *stage) {
		s.endMoveUnseen()
		s.writeOnBothSides()
	}, []string{"a move is taken back without its owner"}},

	story{"an owner ends a move unseen, and an old voter takes over with promises alone from the next ones", strict, func(s *stage) {
		s.endMoveUnseen()
		lifts := []func(){s.isolate(s.owner), s.drop(anyone, s.c, wire.Update), s.drop(anyone, s.d, wire.Update)}
		s.a.campaign(s.g)
		s.pass(200 * ms)
		for _, lift := range lifts {
			lift()
		}
		s.writeOnBothSides()
	}, []string{"a move stays revocable past any takeover"}},
)

func TestAGroupOutlivesItsNextVotersOnceOneHasTakenItOver(t *testing.T) {
	t.Parallel()
	mustShow(t, "handed-over-move-loses-group", "stuck: after 12s, put", story{kind: strict, play: func(s *stage) {
		s.handOverAmidMove()
		s.destroy(s.c)
		s.destroy(s.d)
		s.mustWriteAt(s.a, 2*failOverWithin)
	}})
}
