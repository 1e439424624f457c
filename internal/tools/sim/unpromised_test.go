package sim

import (
	"testing"
	"time"
)

func TestVolumesThatAllGoBackLoseNoWrite(t *testing.T) {
	t.Parallel()
	mustShow(t, "most-volumes-go-back-unseen", isLost, story{kind: strict, play: func(s *stage) {
		s.keepsMemory, s.blind = false, false
		copies := map[*machine]*disk{}
		for _, m := range s.machines {
			copies[m] = m.disk.afterCrash(0)
		}
		put := s.put()
		s.stranger().must(put, s.owner, failOverWithin)
		for _, m := range s.machines {
			m.replaceDisk(copies[m])
		}
		s.heal()
		s.pass(6 * time.Second)
		s.mustHold(s.b, put)
	}})
}
