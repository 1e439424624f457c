package sim

import (
	"slices"
	"time"

	"tagalong/internal/wire"
)

// stopCleanly gives a copy of the stopped disk.
func (s *stage) stopCleanly(m *machine) *disk {
	outcome(s.world, func(done func(bool)) { m.stop(func() { done(true) }) })
	return m.disk.afterCrash(0)
}

func (s *stage) restartCleanly(m *machine) *disk {
	copied := s.stopCleanly(m)
	m.start()
	s.pass(500 * ms)
	return copied
}

func (s *stage) putBack(m *machine, copied *disk) {
	m.replaceDisk(copied.afterCrash(0))
	m.start()
	s.pass(500 * ms)
}

func (s *stage) mustWriteAt(entry *machine, limit time.Duration) {
	s.stranger().must(s.put(), entry, limit)
}

// standAndRead has a voter take over if it can.
func (s *stage) standAndRead(m *machine) {
	for range 3 {
		m.campaign(s.g)
		s.pass(500 * ms)
	}
	s.do(m, s.dump())
}

// loseAttesterAndWrite gives b a new disk, has a vote on a write that only the owner shares, and leaves no witness of that in its reach.
func (s *stage) loseAttesterAndWrite() {
	s.drop(s.a, s.b, wire.Note, wire.Ack, wire.Promise)
	s.b.replaceDisk(newDisk())
	s.b.start()
	s.pass(2 * time.Second)
	s.await(repairWithin, s.weakness)
	s.settleOn(s.b, s.owner, s.a)
	s.isolate(s.b)
	s.mustWriteAt(s.owner, failOverWithin)
	s.a.crash()
	s.leaveOnly(s.owner, s.c, s.d)
	s.blind = true
	for _, name := range []string{"r1", "r2"} { // which it needs only as its directory
		s.drop(s.byName[name], s.a, wire.Vouch)
	}
}

// shutdownRecordWithoutOwner gives a copy of a's disk that excuses the owner, which is then back.
func (s *stage) shutdownRecordWithoutOwner() *disk {
	s.restartCleanly(s.a)
	back := s.isolate(s.owner)
	copied := s.stopCleanly(s.a)
	back()
	s.pass(2 * time.Second)
	s.a.start()
	s.pass(time.Second)
	return copied
}

// writeWithout commits a write on the owner and the voters that aren't named.
func (s *stage) writeWithout(voters ...*machine) {
	for _, m := range voters {
		s.drop(anyone, m, wire.Update)
	}
	s.do(s.owner, s.put())
	s.pass(200 * ms)
}

// leaveOnly cuts some machines off from all others, and ends every other fault.
func (s *stage) leaveOnly(inside ...*machine) {
	ended := s.undo
	s.isolate(inside...)
	for _, undo := range ended {
		undo()
	}
}

// shuffleRestarts mixes outages, stops and crashes of a group's voters with calls, and puts one old disk back.
func (s *stage) shuffleRestarts(voters ...*machine) {
	s.settleOn(voters...)
	victim := pick(s.rand, voters...)
	copies, back := []*disk{victim.disk.afterCrash(0)}, func() {}
	const steps = 16
	putBackAt := steps/2 + s.rand.IntN(steps/2-2)
	for step := range steps {
		m := pick(s.rand, victim, pick(s.rand, voters...))
		switch action := s.rand.IntN(8); {
		case step == putBackAt:
			back()
			back = s.isolate(pick(s.rand, voters...))
			s.putBack(victim, pick(s.rand, copies...))
		case action < 2:
			back()
			back = s.isolate(pick(s.rand, voters...), pick(s.rand, voters...))
		case action < 4:
			back()
			back = s.isolate(pick(s.rand, voters...))
		case action < 6 && step < putBackAt:
			if copied := s.restartCleanly(m); m == victim {
				copies = append(copies, copied)
			}
		case action == 6:
			s.restart(m)
			s.restart(pick(s.rand, voters...))
		default:
			s.voter(s.g, slices.Concat(voters[1:], voters[:1])...)
		}
		s.pass(s.upTo(400 * ms))
		pick(s.rand, voters...).suspect(s.g)
		s.do(pick(s.rand, voters...), s.put())
		s.do(pick(s.rand, voters...), s.dump())
	}
	s.heal()
	s.pass(time.Second)
}

var _ = outagesStories.tell(
	story{"one of three voters is dead, and the others restart cleanly, twice", strict, func(s *stage) {
		s.owner.crash()
		for _, m := range []*machine{s.a, s.b, s.a, s.b} {
			s.restartCleanly(m)
			s.mustWriteAt(s.c, 2*time.Second)
		}
	}, nil},

	story{"one regional is dead, another restarts cleanly, and a group is born", strict, func(s *stage) {
		s.byName["r1"].crash()
		s.pass(42 * time.Second)
		s.restartCleanly(s.byName["r2"])
		s.g = s.addGroup(strict.function, strict.level)
		s.mustWriteAt(s.c, 2*time.Second)
	}, nil},

	story{"one of five voters is out, and the others' processes are killed", strict, func(s *stage) {
		s.remember()
		voters := []*machine{s.owner, s.a, s.d, s.c, s.b}
		s.settleOn(voters...)
		out := pick(s.rand, voters...)
		s.isolate(out)
		voters = slices.DeleteFunc(voters, func(m *machine) bool { return m == out })
		for _, m := range voters {
			s.restart(m)
			s.mustWriteAt(pick(s.rand, voters...), 3*time.Second)
		}
	}, nil},

	story{"one of five voters is out, and the others' machines crash", strict, func(s *stage) {
		voters := []*machine{s.owner, s.a, s.d, s.c, s.b}
		s.settleOn(voters...)
		out := pick(s.rand, voters...)
		back := s.isolate(out)
		voters = slices.DeleteFunc(voters, func(m *machine) bool { return m == out })
		s.restart(voters[0])
		s.mustWriteAt(pick(s.rand, voters...), 3*time.Second)
		for _, m := range voters[1:] {
			s.restart(m)
			s.do(pick(s.rand, voters...), s.put())
		}
		back()
		s.mustWriteAt(pick(s.rand, voters...), 3*time.Second)
	}, nil},

	story{"a disk goes back, meets its witness, and is then left with the voter that lacks a write", strict, func(s *stage) {
		copied := s.a.disk.afterCrash(0)
		s.writeWithout(s.b, s.c, s.d)
		s.drop(s.owner, anyone, wire.Update, wire.Enlist)
		s.putBack(s.a, copied)
		s.leaveOnly(s.a, s.b)
		s.standAndRead(s.b)
	}, []string{"old disk goes unnoticed"}},

	story{"a copy from a clean stop is put back", strict, func(s *stage) {
		copied := s.shutdownRecordWithoutOwner()
		s.writeWithout(s.b)
		s.leaveOnly(s.a, s.b)
		s.putBack(s.a, copied)
		s.standAndRead(s.b)
	}, []string{"run leaves no trace"}},

	story{"a copy from a clean stop is put back, and shown to a peer that missed the restart", strict, func(s *stage) {
		back := s.isolate(s.owner)
		copied := s.stopCleanly(s.a)
		back()
		s.isolate(s.b)
		s.pass(2 * time.Second)
		s.a.start()
		s.pass(time.Second)
		s.do(s.owner, s.put())
		s.stopCleanly(s.a) // which mustn't excuse b
		s.a.start()
		s.pass(time.Second)
		s.do(s.owner, s.put())
		s.a.crash()
		s.leaveOnly(s.a, s.b)
		s.putBack(s.a, copied)
		s.standAndRead(s.b)
	}, []string{"shutdown record excuses a peer that never vouched"}},

	story{"a copy from the run after a clean stop is put back", strict, func(s *stage) {
		s.shutdownRecordWithoutOwner()
		copied := s.a.disk.afterCrash(0)
		s.writeWithout(s.b)
		s.leaveOnly(s.a, s.b)
		s.putBack(s.a, copied)
		s.standAndRead(s.b)
	}, []string{"shutdown record outlasts its run"}},

	story{"a copy from a clean stop is put back after the peer that saw the restart has lost its disk", strict, func(s *stage) {
		copied := s.shutdownRecordWithoutOwner()
		s.loseAttesterAndWrite()
		s.putBack(s.a, copied)
		s.restartCleanly(s.a)
		s.pass(5 * time.Second) // for its hearing
		s.do(s.b, s.put())
	}, []string{"new disk attests", "shutdown record needs nobody's word", "excuse is passed on with new disks"}},

	story{"an old disk is left beside the two that lack a write", strict, func(s *stage) {
		s.settleOn(s.owner, s.a, s.d, s.c, s.b)
		s.pass(time.Second)
		copied := s.a.disk.afterCrash(0)
		s.writeWithout(s.c, s.b)
		s.leaveOnly(s.a, s.d, s.c, s.b)
		s.drop(s.d, anyone, wire.Promise, wire.Ack, wire.Prepare)
		s.putBack(s.a, copied)
		s.pass(4 * time.Second) // for its hearing
		s.standAndRead(s.a)
		s.standAndRead(s.c)
	}, nil},

	story{"the voters of a bid forget it, and its candidate is out", strict, func(s *stage) {
		s.setUpBid()
		var back func()
		s.bidToForgetfulVoters(func() { back = s.isolate(s.a) })
		for range 6 {
			s.do(s.owner, s.put())
		}
		back()
		s.pass(time.Second)
		s.leaveTo(s.a, s.owner)
		s.mustWriteAt(s.a, failOverWithin)
	}, nil},

	story{"a voter restarts beside an outage, and the owner restarts again and again", strict, func(s *stage) {
		s.settleOn(s.owner, s.a, s.d, s.c, s.b)
		s.pass(time.Second)
		out, mute := s.drop(s.b, s.a), s.drop(s.a, anyone, wire.Prepare, wire.Nudge, wire.Ack)
		s.restart(s.a)
		s.pass(4500 * ms)
		s.do(s.owner, s.put())
		s.pass(time.Second)
		out()
		s.pass(time.Second)
		mute()
		s.drop(s.a, anyone, wire.Prepare, wire.Nudge)
		for range 3 {
			late := s.hold(s.a, s.owner, wire.Ack, wire.Promise)
			s.do(s.owner, s.put())
			s.pass(200 * ms)
			late()
			s.pass(300 * ms)
			s.restart(s.owner)
			s.pass(time.Second)
		}
		if held, latest := s.a.disk.voterOf(s.g.Group), s.owner.disk.voterOf(s.g.Group); held.Header.Version != latest.Header.Version {
			s.failf("the voter is left at version %d of %d", held.Header.Version, latest.Header.Version)
		}
	}, nil},

	story{"a voter restarts after the group has moved on without two that are gone for good", strict, func(s *stage) {
		s.settleOn(s.owner, s.a, s.b, s.c, s.d)
		lift := s.drop(s.owner, s.a, wire.Update)
		s.voter(s.g, s.owner, s.a, s.b)
		s.await(progressWithin, func() string {
			if h := &s.owner.disk.voterOf(s.g.Group).Header; len(h.Config.Voters) != 3 || !h.Settled() {
				return "the group doesn't move"
			}
			return ""
		})
		s.c.crash()
		s.d.crash()
		s.restart(s.a)
		s.pass(time.Second)
		lift()
		s.isolate(s.b)
		s.mustWriteAt(s.owner, failOverWithin)
	}, nil},

	story{"a dropped voter restarts after the group has moved on without two that are gone for good, and is enlisted again", strict, func(s *stage) {
		s.settleOn(s.owner, s.a, s.b, s.c, s.d)
		s.keepsMemory = false
		unaware := s.drop(anyone, s.a, wire.Update)
		s.drop(anyone, s.a, wire.Release)
		s.drop(s.a, anyone, wire.Call, wire.Consultation)
		r1 := s.byName["r1"]
		s.moveOff(s.d, s.owner, r1, s.b)
		s.c.crash()
		s.d.crash()
		s.restart(s.a)
		s.pass(time.Second)
		unaware()
		s.moveOff(r1, s.owner, s.a, s.b)
	}, []string{"former voter's word is awaited"}},

	story{"three voters restart at random, and one goes back", strict, func(s *stage) { s.shuffleRestarts(s.owner, s.a, s.b) }, nil},
	story{"five voters restart at random, and one goes back", strict, func(s *stage) { s.shuffleRestarts(s.owner, s.a, s.d, s.c, s.b) }, nil},
)
