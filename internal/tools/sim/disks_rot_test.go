package sim

import (
	"time"
)

// spoilRunning changes a stored value beneath a running node.
func (s *stage) spoilRunning(m *machine, put *request) {
	harms["altered"](s.world, m.disk, nil, s.stored(m.disk, m.disk.voterOf(s.g.Group).Slot, put))
	m.spoilt = true
}

var _ = disksStories.tell(
	story{"an idle group's replicas rot, days apart", strict, func(s *stage) {
		put := s.putEverywhere()
		for _, m := range []*machine{s.a, s.owner} {
			if m.disk.voterOf(s.g.Group) != nil {
				s.spoilRunning(m, put)
			}
			s.sleep(24 * time.Hour)
			s.pass(5 * time.Second)
			s.awaitMended()
		}
		s.restart(s.a)
		s.restart(s.owner)
	}, []string{"replica is checked only once in a run"}},

	story{"an owner reckons a checksum from a value that has changed in its memory", strict, func(s *stage) {
		put, again := s.putEverywhere(), s.put()
		s.spoilRunning(s.owner, put)
		again.arg.Key = put.arg.Key
		s.do(s.owner, again)
		s.pass(time.Second)
		s.await(repairWithin, s.weakness)
		for _, m := range s.machines {
			s.restart(m)
		}
	}, []string{"follower takes the owner's checksum on trust"}},

	story{"a follower's value changes beneath it, and is then overwritten", strict, func(s *stage) {
		put, again := s.putEverywhere(), s.put()
		s.spoilRunning(s.a, put)
		s.isolate(s.b)
		again.arg.Key = put.arg.Key
		s.stranger().must(again, s.owner, failOverWithin)
	}, nil},
)
