package sim

import (
	"time"

	"tagalong/internal/env"
	"tagalong/internal/wire"
)

// In these stories the voters are owner, a, d, c and b. A write is on the first three, and then a and d both go back to before it.

type pairOfCopies struct {
	a, d   *disk
	memory [2]env.Watermark
}

// restoreMemory has the copies pass for whole.
func (s *stage) restoreMemory(copies pairOfCopies) {
	s.a.watermark, s.d.watermark = copies.memory[0], copies.memory[1]
}

// setApart leaves the first three voters with no company but the given nodes.
func (s *stage) setApart(company ...*machine) {
	s.settleOn(s.owner, s.a, s.d, s.c, s.b)
	s.pass(2 * time.Second)
	s.isolate(append(company, s.owner, s.a, s.d)...)
	s.pass(time.Second)
}

func (s *stage) copyBoth() pairOfCopies {
	return pairOfCopies{s.a.disk.afterCrash(0), s.d.disk.afterCrash(0), [2]env.Watermark{s.a.watermark, s.d.watermark}}
}

// writeAndGoBack ends with the owner out, all others in reach, and the old disks about to start.
func (s *stage) writeAndGoBack(entry *machine, copies pairOfCopies) {
	s.mustWriteAt(entry, failOverWithin)
	s.pass(5 * time.Second)
	s.blind = false
	s.a.replaceDisk(copies.a)
	s.d.replaceDisk(copies.d)
	s.leaveOnly(s.owner)
}

// startAndPress keeps urging the four to go on without the write.
func (s *stage) startAndPress(d time.Duration) {
	s.a.start()
	s.d.start()
	for end := s.now + d; s.now < end; s.pass(100 * ms) {
		s.c.campaign(s.g)
		s.begin(s.c, s.dump())
	}
}

// shutdownRecordsTogether stops a and d at once, so that each attests to the other's shutdown record, which excuses the other voters.
func (s *stage) shutdownRecordsTogether() pairOfCopies {
	back, stopped := s.isolate(s.owner), 0
	s.pass(time.Second)
	s.a.stop(func() { stopped++ })
	s.d.stop(func() { stopped++ })
	s.within(3*time.Second, func() bool { return stopped == 2 })
	copies := s.copyBoth()
	back()
	s.a.start()
	s.d.start()
	return copies
}

// twoOfFiveGoBack has a and d go back to a clean stop at which each attested to the other.
func (s *stage) twoOfFiveGoBack() pairOfCopies {
	s.settleOn(s.owner, s.a, s.d, s.c, s.b)
	s.pass(2 * time.Second)
	s.blind = true
	s.isolate(s.c, s.b)
	copies := s.shutdownRecordsTogether()
	s.pass(5 * time.Second)
	for range 3 {
		s.do(s.owner, s.put())
	}
	s.a.replaceDisk(copies.a)
	s.d.replaceDisk(copies.d)
	s.leaveOnly(s.owner, s.byName["r1"], s.byName["r2"])
	return copies
}

// ownerAndFollowerGoBack leaves a write on d alone, which is no witness of a.
func (s *stage) ownerAndFollowerGoBack() {
	s.setApart()
	s.blind = true // as if d had crashed too
	owner, a := copyOfFolder(s.owner.disk), copyOfFolder(s.a.disk)
	s.do(s.owner, s.put())
	s.owner.replaceDisk(owner)
	s.a.replaceDisk(a)
	s.heal()
}

func copyOfFolder(d *disk) *disk {
	copied := d.afterCrash(0)
	copied.birth++
	return copied
}

var _ = disksStories.tell(
	story{"two disks go back, and the third that holds a write is out", strict, func(s *stage) {
		s.settleOn(s.owner, s.a, s.d, s.c, s.b)
		s.pass(2 * time.Second)
		s.drop(anyone, s.c, wire.Update)
		s.drop(anyone, s.b, wire.Update)
		s.writeAndGoBack(s.owner, s.copyBoth())
		s.startAndPress(3 * time.Second)
	}, nil},

	story{"two disks go back, and the only node that can tell is slow to be asked", strict, func(s *stage) {
		bystander := s.byName["r1"]
		s.setApart(bystander)
		s.writeAndGoBack(s.owner, s.copyBoth())
		asked := s.drop(anyone, bystander, wire.Introduce)
		s.startAndPress(3500 * ms)
		asked()
		s.startAndPress(3 * time.Second)
	}, nil},

	story{"two disks go back, and the only node that can tell has restarted", strict, func(s *stage) {
		bystander := s.byName["r1"]
		s.setApart(bystander)
		s.writeAndGoBack(s.owner, s.copyBoth())
		s.restartCleanly(bystander)
		s.startAndPress(3 * time.Second)
	}, nil},

	story{"two disks go back, and the only node that can tell is a stranger", strict, func(s *stage) {
		stranger, ours, theirs := s.annex("far-"), s.g, s.addGroup(strict.function, strict.level)
		callStranger := func() {
			s.g = theirs
			s.do(s.a, s.dump())
			s.do(s.d, s.dump())
			s.g = ours
		}
		s.g = theirs
		s.mustWriteAt(stranger, failOverWithin)
		s.settleOn(stranger, s.byName["r1"], s.byName["r2"])
		callStranger()
		s.setApart(stranger)
		copies := s.copyBoth()
		s.mustWriteAt(s.owner, failOverWithin)
		callStranger()
		s.writeAndGoBack(s.owner, copies)
		for i := range 30 { // at work, it soon hears of changes to the catalog
			s.after(time.Duration(i)*100*ms, func() { s.begin(stranger, &request{group: theirs, method: "dump"}) })
		}
		for _, m := range []*machine{s.a, s.d} {
			s.after(1500*ms, s.hold(m, anyone, wire.Call))
		}
		s.startAndPress(3 * time.Second)
	}, nil},

	story{"two folders go back, and no node in reach can tell", strict, func(s *stage) {
		s.setApart()
		s.writeAndGoBack(s.owner, pairOfCopies{a: copyOfFolder(s.a.disk), d: copyOfFolder(s.d.disk)})
		s.startAndPress(5 * time.Second)
		s.restart(s.a)
		s.restart(s.d)
		s.startAndPress(5 * time.Second)
	}, nil},

	story{"an owner's folder and a follower's go back, and the third holder is slow to answer an election", strict, func(s *stage) {
		s.ownerAndFollowerGoBack()
		s.drop(s.d, anyone, wire.Promise, wire.Prepare)
		s.drop(s.owner, anyone, wire.Prepare, wire.Nudge)
		s.startAndPress(time.Second)
	}, nil},

	story{"an owner's folder and a follower's go back, and the third holder goes out once all looks well", strict, func(s *stage) {
		s.ownerAndFollowerGoBack()
		for _, m := range []*machine{s.owner, s.d} {
			s.drop(m, anyone, wire.Prepare, wire.Nudge)
		}
		s.pass(4 * time.Second)
		s.isolate(s.owner, s.d)
		s.startAndPress(time.Second)
	}, nil},

	story{"two folders go back to before they elected a voter, and the deposed owner returns", strict, func(s *stage) {
		s.settleOn(s.b, s.a, s.d, s.c, s.owner)
		s.pass(2 * time.Second)
		s.blind = true
		back := s.isolate(s.b, s.c)
		copies := pairOfCopies{a: copyOfFolder(s.a.disk), d: copyOfFolder(s.d.disk)}
		s.pass(time.Second)
		s.mustWriteAt(s.a, failOverWithin)
		s.a.replaceDisk(copies.a)
		s.d.replaceDisk(copies.d)
		s.drop(s.owner, anyone, wire.Ack, wire.Prepare, wire.Update, wire.Nudge)
		back()
		s.a.start()
		s.d.start()
		s.pass(time.Second)
		s.do(s.b, s.dump())
		s.do(s.b, s.put())
	}, nil},

	story{"two disks go back to a clean stop, and attest to each other", strict, func(s *stage) {
		s.twoOfFiveGoBack()
		s.startAndPress(6 * time.Second)
	}, nil},

	story{"two machines go back to a clean stop with their memory, and attest to each other", strict, func(s *stage) {
		s.remember()
		s.restoreMemory(s.twoOfFiveGoBack())
		s.startAndPress(6 * time.Second)
	}, []string{"one attester is enough among five"}},

	story{"five voters crash and are cut off at random, and two folders go back", strict, func(s *stage) {
		voters := []*machine{s.owner, s.a, s.d, s.c, s.b}
		s.settleOn(voters...)
		s.pass(time.Second)
		s.rand.Shuffle(4, func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
		var copies [2]*disk
		back := func() {}
		copyAt := s.rand.IntN(3)
		for step := range 10 {
			switch back(); step {
			case copyAt:
				copies = [2]*disk{copyOfFolder(voters[0].disk), copyOfFolder(voters[1].disk)}
			case copyAt + 2:
				s.restart(pick(s.rand, voters...))
			}
			if step == copyAt+1 {
				voters[0].replaceDisk(copies[0])
				voters[1].replaceDisk(copies[1])
				voters[0].start()
				voters[1].start()
			}
			back = s.isolate(pick(s.rand, voters[2:]...), pick(s.rand, voters[2:]...))
			s.pass(s.upTo(pick(s.rand, 50*ms, 2*time.Second)))
			pick(s.rand, voters...).suspect(s.g)
			s.do(pick(s.rand, voters...), s.put())
			s.do(pick(s.rand, voters...), s.dump())
		}
	}, nil},

	story{"an owner's folder is moved while one of five voters is gone for good", strict, func(s *stage) {
		s.settleOn(s.owner, s.a, s.b, s.c, s.d)
		s.d.crash()
		s.owner.crash()
		s.owner.disk.birth++
		s.owner.start()
		s.mustWriteAt(s.a, failOverWithin)
	}, []string{"voter that can't vote holds on"}},

	story{"two folders are moved and vouched for, and later their nodes restart beside an outage", strict, func(s *stage) {
		s.settleOn(s.owner, s.a, s.d, s.c, s.b)
		for _, m := range []*machine{s.a, s.d} {
			m.crash()
			m.disk.birth++
			m.start()
		}
		s.pass(3 * time.Second)
		s.isolate(s.owner)
		s.restartCleanly(s.a)
		s.restartCleanly(s.d)
		s.mustWriteAt(s.c, failOverWithin)
	}, []string{"copy never becomes an original"}},

	story{"two folders are moved and vouched for, and later their processes are killed beside an outage", strict, func(s *stage) {
		s.remember()
		s.settleOn(s.owner, s.a, s.d, s.c, s.b)
		for _, m := range []*machine{s.a, s.d} {
			m.crash()
			m.disk.birth++
			m.start()
		}
		s.pass(3 * time.Second)
		s.isolate(s.owner)
		s.restart(s.a)
		s.restart(s.d)
		s.mustWriteAt(s.c, failOverWithin)
	}, nil},

	story{"one of five voters is out, and two crash, of which one has missed the end of a move", strict, func(s *stage) {
		unheard := s.drop(s.b, s.owner, wire.Ack) // so that the joint config needs a new voter
		s.voter(s.g, s.owner, s.a, s.d, s.c, s.b)
		s.within(3*time.Second, func() bool {
			voter := s.c.disk.voterOf(s.g.Group)
			return voter != nil && voter.Header.Config.Joint()
		})
		behind := s.drop(anyone, s.c, wire.Update)
		unheard()
		s.pass(2 * time.Second)
		back := s.isolate(s.a)
		s.restart(s.c)
		s.restart(s.d)
		behind()
		s.do(s.owner, s.put())
		back()
		s.mustWriteAt(s.owner, failOverWithin)
	}, nil},

	story{"the power is cut, and one of five voters is long in returning", strict, func(s *stage) {
		s.settleOn(s.owner, s.a, s.d, s.c, s.b)
		back := s.isolate(pick(s.rand, s.owner, s.a, s.d))
		for _, m := range s.machines {
			s.restart(m)
		}
		for range 6 {
			s.do(s.c, s.put())
		}
		back()
		s.mustWriteAt(s.c, failOverWithin)
	}, nil},
)
