package sim

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
)

// crashBesideAbsentBuddy has a site take a saved write, and restart some times while its buddy is out.
func (s *stage) crashBesideAbsentBuddy(keepsMemory bool, times int) aside {
	s.keepsMemory = keepsMemory
	g := s.farAt(s.c)
	back := s.isolate(s.c, s.d)
	g.addEarly(s.c)
	s.isolate(s.d)
	for range times {
		s.restart(s.c)
		s.pass(time.Second)
	}
	back()
	s.pass(6 * time.Second)
	return g
}

// goBackBesideAbsentBuddy puts a site's disk back to before a write that only its buddy shares. Nothing may end the stream until that is back.
// Meanwhile is called while the site is down.
func (s *stage) goBackBesideAbsentBuddy(withMemory bool, meanwhile func()) {
	s.keepsMemory = true
	g := s.farAt(s.c)
	s.pass(2 * time.Second)
	back := s.isolate(s.c, s.d, s.a)
	copied, memory := s.c.disk.afterCrash(0), s.c.watermark
	g.addEarly(s.c)
	buddyBack := s.isolate(s.d)
	if withMemory {
		s.pass(2 * time.Second) // for a, alone of those in reach, to hear from the later disk
		s.after(1700*ms, s.drop(s.a, s.c))
	}
	if s.c.replaceDisk(copied); withMemory {
		s.c.watermark, s.blind = memory, false
	}
	meanwhile()
	s.pass(time.Second) // for its last frames to vanish
	back()
	s.c.start()
	s.deployExport("mended kv")
	for range 20 {
		g.callWith("", s.owner, "count", `{"key":"n"}`, "")
		s.pass(500 * ms)
	}
	buddyBack()
	s.c.start()
	s.await(repairWithin, s.weakness)
	g.mustCount(2)
}

// exportWithoutBuddy exports a group whose site is out, once a buddy of that has been drained and then given a standing.
func (s *stage) exportWithoutBuddy(removed member.Standing) (lack error) {
	g := s.farAt(s.c)
	s.isolate(s.c)
	s.setStanding(member.Draining, s.d)
	s.pass(3 * time.Second)
	s.d.replaceDisk(newDisk()) // it is switched off
	s.setStanding(removed, s.d)
	s.pass(time.Second)
	lack = g.export().Lack()
	s.setStanding(member.Active, s.d)
	return lack
}

func TestAFarSitesPowerCutBesideAnAbsentBuddyHoldsNothingUp(t *testing.T) {
	t.Parallel()
	shows(t, "crashed-site-waits-for-absent-buddy", func(s *stage) error {
		return refused("a delete", call.Reply{Err: s.crashBesideAbsentBuddy(false, 1).delete()})
	})
}
