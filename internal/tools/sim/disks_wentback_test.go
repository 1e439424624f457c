package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

var _ = disksStories.tell(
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
	if problems := fmt.Sprint(plainStatus(s.statusAt(s.b)).Problems); !strings.Contains(problems, "WENT-BACK") || strings.Contains(problems, "remove --dead") {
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

func TestAnEdgeThatReturnsAfterALossWasAcceptedCostsNoOtherDisk(t *testing.T) {
	t.Parallel()
	const givenUp = "gives up the disk that the operator has accepted"
	mustShow(t, "returning-edge-undoes-accepted-loss", givenUp, story{kind: strict, play: func(s *stage) {
		s.remember()
		s.blind = false
		copies := map[*machine]*disk{}
		for _, m := range s.machines {
			copies[m] = m.disk.afterCrash(0)
		}
		s.mustWriteAt(s.d, failOverWithin)
		s.pass(3 * time.Second)
		s.stopCleanly(s.d)
		restartOthers := func(meanwhile func(*machine)) {
			others := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m == s.d })
			for _, m := range others {
				m.crash()
				meanwhile(m)
			}
			for _, m := range others {
				m.start()
			}
			s.pass(6 * time.Second)
		}
		restartOthers(func(m *machine) { m.replaceDisk(copies[m]) })
		restartOthers(func(m *machine) { m.wentBack = false })
		s.mustWriteAt(s.owner, progressWithin)
		runs := map[*machine]*process{}
		for _, m := range s.machines {
			runs[m] = m.process
		}
		s.d.start()
		s.pass(10 * time.Second)
		for _, m := range s.machines {
			if m != s.d && m.process != runs[m] {
				s.failf("%s %s", m.Name, givenUp)
			}
		}
	}})
}
