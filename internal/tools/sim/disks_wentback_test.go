package sim

import (
	"fmt"
	"strings"
	"time"
)

var _ = disksStories.tell(
	story{"an edge returns after all other folders were put back, and the loss was accepted", strict, func(s *stage) {
		s.remember()
		s.blind = false
		s.acceptLossWithout(s.d)
	}, []string{"a node is heard from before an accepted loss"}},
	story{"every folder goes back beneath its watermark, and the latest are then put in place", strict, putEveryFolderBack,
		[]string{"disks that know they went back vouch for each other", "a restart hides that a disk went back"}},
)

func putEveryFolderBack(s *stage) {
	s.remember()
	copies, latest := map[*machine]*disk{}, map[*machine]*disk{}
	for _, m := range s.machines {
		copies[m] = m.disk.afterCrash(0)
	}
	put := s.put()
	s.stranger().must(put, s.owner, failOverWithin)
	for _, m := range s.machines {
		latest[m] = s.stopCleanly(m)
	}
	for _, m := range s.machines { // each has a run by itself, after which it has reached its watermark
		s.putBack(m, copies[m])
		m.crash()
	}
	s.heal()
	s.pass(6 * time.Second)
	s.mustHold(s.b, put)
	if problems := fmt.Sprint(plainStatus(s.statusAt(s.b)).Problems); !strings.Contains(problems, "accept-loss") || strings.Contains(problems, "remove --dead") {
		s.failf("status says %s", problems)
	}
	for _, m := range s.machines {
		m.replaceDisk(latest[m])
	}
	s.heal()
	s.pass(time.Second)
	for _, m := range s.machines { // these lack the copies' runs, so the operator must answer for them
		m.crash()
		m.wentBack = false
	}
}
