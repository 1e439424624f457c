package sim

import (
	"time"

	"tagalong/internal/member"
)

// Each of these restarts a voter while another is out, and demands that the group is served.

// replaceAndReconfigure gives b a new disk, and its voter back.
func (s *stage) replaceAndReconfigure() {
	s.b.replaceDisk(newDisk())
	s.b.start()
	s.pass(5 * time.Second)
	s.voter(s.g, s.owner, s.a, s.b)
	s.pass(5 * time.Second)
}

// acquaint has a share a group with another machine, and then no longer.
func (s *stage) acquaint(m *machine) {
	s.settleOn(s.owner, s.a, s.b, m, s.d)
	s.settleOn(s.owner, s.a, s.b)
}

func (s *stage) restartBesideOwnersOutage() {
	s.owner.crash()
	s.pass(time.Second)
	s.restartCleanly(s.a)
	s.mustWriteAt(s.a, failOverWithin)
}

var _ = outagesStories.tell(
	story{"a former voter is long dead, another has a new disk, and a third restarts beside an outage", strict, func(s *stage) {
		s.acquaint(s.c)
		s.c.crash()
		s.pass(time.Second)
		s.restartCleanly(s.a)
		s.replaceAndReconfigure()
		s.restartBesideOwnersOutage()
	}, nil},

	story{"a former voter was removed and switched off, and a folder is moved", strict, func(s *stage) {
		s.acquaint(s.c)
		s.removeInOrder(s.c)
		s.pass(3 * time.Second) // in which it joins again, with a new disk
		s.c.crash()
		s.stopCleanly(s.a)
		s.a.disk.birth++
		s.keepsMemory = false
		s.a.start()
		s.await(progressWithin, func() string {
			if status := s.a.status(); !status.Ready || status.UnderStrength > 0 {
				return "it awaits the removed node"
			}
			return ""
		})
	}, nil},

	story{"one of three voters is dead, and the others stop cleanly, both before either starts", strict, func(s *stage) {
		s.remember()
		s.owner.crash()
		s.pass(time.Second)
		if s.chance(0.5) {
			s.a.stop(func() {})
		} else {
			s.stopCleanly(s.a)
		}
		s.pass(s.upTo(100 * ms))
		s.stopCleanly(s.b)
		s.pass(time.Second)
		s.a.start()
		s.b.start()
		s.mustWriteAt(s.c, failOverWithin)
	}, nil},

	story{"one of three voters is dead, and another's folder is moved by copying", strict, func(s *stage) {
		s.remember()
		s.owner.crash()
		s.pass(time.Second)
		s.stopCleanly(s.a)
		s.a.disk.birth++
		s.a.start()
		s.mustWriteAt(s.c, failOverWithin)
	}, []string{"whole copy has no excuses"}},

	story{"one of three voters is dead, and another is killed as its first sync ends", strict, func(s *stage) {
		s.remember()
		s.owner.crash()
		s.a.crash()
		for range 2 {
			free := s.a.stallDisk()
			s.a.start()
			s.pass(100 * ms)
			s.a.crashKeeping(len(s.a.disk.turnEnds))
			free()
		}
		s.a.start()
		s.mustWriteAt(s.c, failOverWithin)
	}, []string{"kill in a start loses the watermark"}},

	story{"one of three voters is dead, another has restarted, and the group moves to nodes that have restarted too", strict, func(s *stage) {
		s.restartBesideOwnersOutage()
		next := []*machine{s.c, s.d, s.byName["r1"]}
		for _, m := range next {
			s.restartCleanly(m)
		}
		s.moveOff(s.a, next...)
		s.mustWriteAt(s.c, failOverWithin)
	}, []string{"new voter awaits an absent voter's word"}},

	story{"one of three voters is dead, another has restarted, and a move would keep only those two", strict, func(s *stage) {
		s.restartBesideOwnersOutage()
		s.voter(s.g, s.a, s.owner, s.byName["r1"])
		s.pass(time.Second)
		s.mustWriteAt(s.a, failOverWithin)
	}, nil},

	story{"one of three voters is dead, another has restarted, and the third would keep only those two", strict, func(s *stage) {
		s.restartBesideOwnersOutage()
		s.standAndRead(s.b)
		s.voter(s.g, s.a, s.owner, s.byName["r1"])
		s.pass(time.Second)
		s.mustWriteAt(s.a, failOverWithin)
	}, []string{"move keeps an excused voter"}},

	story{"one of three voters is dead, and another is drained after its restart", strict, func(s *stage) {
		s.restartBesideOwnersOutage()
		s.nemesis.drained = s.a
		s.setStanding(member.Draining, s.a)
		s.await(repairWithin+progressWithin, func() string {
			if s.mustWriteAt(s.c, failOverWithin); s.a.disk.voterOf(s.g.Group) != nil {
				s.pass(time.Second)
				return "the drained node keeps its voter"
			}
			return ""
		})
	}, nil},
)
