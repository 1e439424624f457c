package sim

import (
	"time"

	"tagalong/internal/node"
)

var _ = timeStories.tell(
	story{"the clocks are accepted after a long power cut, beside a regional that stays dead", strict, func(s *stage) {
		s.keepsMemory = false
		dead := s.byName["r3"]
		for _, m := range s.machines {
			m.crashKeeping(0)
		}
		s.pass(15 * time.Minute)
		for _, m := range s.machines {
			if m != dead {
				m.start()
			}
		}
		s.pass(progressWithin)
		s.mustWork(s.command(pick(s.rand, s.regionals("r1", "r2")...), (*node.Node).AcceptClocks))
		s.awaitClocks(s.machines, 5*time.Second)
		dead.start()
		s.awaitClocks(s.machines, 5*time.Second)
		s.jump(time.Hour) // the root has not heard of the first
		s.jump(0)
	}, []string{"only the root can end the wait for an operator"}},

	story{"a slow call outlasts a jump back", strict, func(s *stage) {
		a := newAuction(s)
		s.jump(3 * time.Hour)
		a.beginSlowly(pick(s.rand, "now", "start"), "slow", twentySeconds)
		s.jump(0)
		s.pass(s.slowTime)
		if _, err := a.try(s.owner, "now", argument{}, time.Time{}); err != nil {
			s.failf("the group has stayed in the old time: %v", err)
		}
	}, []string{"a run outlasts an accepted jump"}},
)
