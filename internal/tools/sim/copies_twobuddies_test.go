package sim

import (
	"tagalong/internal/call"
	"tagalong/internal/wire"
)

var _ = copiesStories.tell(story{"a causal group of five voters loses a site's disk and any other, just after a saved write", causal, func(s *stage) {
	s.settleOn(s.owner, s.a, s.d, s.c, s.b)
	s.useCopy(s.c)
	s.openFar(s.g.Group, s.c)
	other := pick(s.rand, s.owner, s.a, s.d, s.b)
	s.drop(anyone, s.owner, wire.Call) // so that nothing commits
	reply := s.replyTo(s.c, withNoID(s.put()))
	if reply.Saved != call.SavedYes {
		s.failf("the put gives %v, saved=%d", reply.Err, reply.Saved)
	}
	s.c.replaceDisk(newDisk())
	other.replaceDisk(newDisk())
	s.heal()
	s.await(progressWithin, s.weakness)
	get := invoking(s.g.Group, "dump", `{}`, "")
	get.Session = reply.Session
	if err := s.callAt(s.b, get).Err; err != nil {
		s.failf("with the disks of %s and %s lost, the writer's read gives %v", s.c.Name, other.Name, err)
	}
}, []string{"one buddy is enough among five voters"}})
