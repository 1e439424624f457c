package sim

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/wire"
)

// No rule can make every run safe in which a machine goes back with its memory, or most of a group's disks go back.
// In these stories some sign of it is left, and must be heeded.

// goBackWithMemory has a's machine go back to before a write that only the owner shares. Only the company has heard from it since.
// It ends with the owner out, and a about to start.
func (s *stage) goBackWithMemory(meanwhile func(), company ...*machine) {
	s.remember()
	s.pass(time.Second)
	s.isolate(append(company, s.owner, s.a)...)
	s.pass(time.Second)
	s.a.crash()
	copied, memory := s.a.disk.afterCrash(0), s.a.watermark
	s.a.start()
	s.mustWriteAt(s.owner, 2*failOverWithin)
	meanwhile()
	s.pass(5 * time.Second)
	s.a.replaceDisk(copied)
	s.a.watermark, s.blind = memory, false
	s.leaveOnly(s.owner)
}

// startAndUrge keeps urging a voter to go on without the write.
func (s *stage) startAndUrge(m *machine, d time.Duration) {
	s.a.start()
	s.d.start()
	for end := s.now + d; s.now < end; s.pass(100 * ms) {
		m.campaign(s.g)
		s.begin(m, s.dump())
	}
}

// twoOfThreeGoBack has a and d go back to a clean stop at which each attested to the other. Only the company can expose a, and nobody d.
func (s *stage) twoOfThreeGoBack(copyOf func(*disk) *disk, company ...*machine) pairOfCopies {
	s.voter(s.g, s.owner, s.a, s.d)
	s.pass(2 * time.Second)
	s.blind = true
	for _, m := range s.machines {
		if m != s.a {
			s.drop(s.d, m) // or its disk would be exposed too, and the group lost
		}
	}
	copies := s.shutdownRecordsTogether()
	s.mustWriteAt(s.owner, failOverWithin)
	s.pass(2 * time.Second)
	s.a.replaceDisk(copyOf(copies.a))
	s.d.replaceDisk(copyOf(copies.d))
	s.leaveOnly(append(company, s.a, s.d)...)
	return copies
}

func (s *stage) recoverFromTwoOfThree() {
	s.heal()
	s.pass(3 * time.Second)
	s.settleOn(s.owner, s.c, s.b)
}

func (s *stage) restartBeforeAnyoneTells() {
	s.blind = false
	s.drop(s.d, s.c)
	s.drop(anyone, s.c, wire.Introduce)
	s.startAndUrge(s.d, 300*ms)
	s.stopCleanly(s.d)
	s.startAndUrge(s.d, 300*ms)
	s.stopCleanly(s.a)
	s.startAndUrge(s.d, 2*time.Second)
	s.blind = true
	s.restart(s.d)
	s.recoverFromTwoOfThree()
}

func copyOfVolume(d *disk) *disk { return d }

var _ = disksStories.tell(
	story{"a machine goes back with its memory, and a bystander can tell", strict, func(s *stage) {
		s.goBackWithMemory(func() {}, s.c)
		s.startAndUrge(s.b, 5*time.Second)
	}, []string{"last seen count exposes nothing"}},

	story{"a machine goes back with its memory, and the only node that can tell is slow to be asked", strict, func(s *stage) {
		s.goBackWithMemory(func() {}, s.c)
		asked := s.drop(anyone, s.c, wire.Introduce)
		s.startAndUrge(s.b, 3500*ms)
		asked()
		s.startAndUrge(s.b, 3*time.Second)
	}, []string{"no hearing is held", "hearing awaits no answer", "new run wipes a last seen count"}},

	story{"a machine goes back with its memory, and the only node that can tell has restarted", strict, func(s *stage) {
		s.goBackWithMemory(func() {}, s.c)
		s.restartCleanly(s.c)
		s.startAndUrge(s.b, 5*time.Second)
	}, []string{"last seen count isn't stored"}},

	story{"a machine goes back with its memory, and the only node that can tell is a stranger", strict, func(s *stage) {
		stranger, ours, theirs := s.annex("far-"), s.g, s.addGroup(strict.function, strict.level)
		callStranger := func() {
			s.g = theirs
			s.do(s.a, s.dump())
			s.g = ours
		}
		s.g = theirs
		s.mustWriteAt(stranger, failOverWithin)
		s.settleOn(stranger, s.byName["r1"], s.byName["r2"])
		callStranger()
		s.goBackWithMemory(func() {
			s.a.process.post(func() { s.a.process.node.Query(stranger.Name, nil, func([]byte, *call.Error) {}) })
		}, stranger)
		for i := range 30 { // at work, it soon hears of changes to the catalog
			s.after(time.Duration(i)*100*ms, func() { s.begin(stranger, &request{group: theirs, method: "dump"}) })
		}
		s.after(1500*ms, s.hold(s.a, anyone, wire.Call))
		s.startAndUrge(s.b, 5*time.Second)
	}, []string{"stranger keeps its last seen count to itself", "hearing awaits no summons"}},

	story{"two folders of three go back to a clean stop, and no node in reach can tell", strict, func(s *stage) {
		s.twoOfThreeGoBack(copyOfFolder)
		s.startAndUrge(s.d, 6*time.Second)
		s.restart(s.a)
		s.restart(s.d)
		s.startAndUrge(s.d, 6*time.Second)
		s.recoverFromTwoOfThree()
	}, nil},

	story{"two volumes of three go back to a clean stop, beneath their watermarks", strict, func(s *stage) {
		s.remember()
		s.twoOfThreeGoBack(copyOfVolume)
		s.startAndUrge(s.d, 6*time.Second)
		s.recoverFromTwoOfThree()
	}, nil},

	story{"two volumes of three go back to a clean stop, and no node in reach can tell", strict, func(s *stage) {
		s.keepsMemory = false
		s.twoOfThreeGoBack(copyOfVolume)
		s.startAndUrge(s.d, 6*time.Second)
		s.remember()
		s.restart(s.a)
		s.restart(s.d)
		s.startAndUrge(s.d, 6*time.Second)
		s.recoverFromTwoOfThree()
	}, []string{"two old volumes attest to each other", "a second restart clears an old volume"}},

	story{"two volumes of three go back to a clean stop, and the only node that can tell is slow to be asked", strict, func(s *stage) {
		s.keepsMemory = false
		s.twoOfThreeGoBack(copyOfVolume, s.c)
		s.restartBeforeAnyoneTells()
	}, nil},

	story{"two machines of three go back to a clean stop with their memory, and the only node that can tell is slow to be asked", strict, func(s *stage) {
		s.remember()
		s.restoreMemory(s.twoOfThreeGoBack(copyOfVolume, s.c))
		s.restartBeforeAnyoneTells()
	}, []string{"restarted peer attests at once", "second restart spares the hearing"}},
)
