package sim

import (
	"fmt"
	"testing"
	"time"

	"tagalong/internal/call"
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

func TestACutOffSiteRefusesAnotherCallUnderAUsedID(t *testing.T) {
	t.Parallel()
	shows(t, "cut-off-site-takes-used-id", func(s *stage) error {
		g, _ := s.cutOffPurse()
		s.mustWork(g.callWith("", s.owner, "add", `{"key":"n","n":300}`, "taken").Err)
		if reply := g.callWith("", s.c, "add", `{"key":"n","n":20}`, "taken"); reply.Err == nil {
			return fmt.Errorf("the second call gives %s", reply.Result)
		}
		return nil
	})
}

func TestALocalWriteOnASoundDiskTakesEffect(t *testing.T) {
	t.Parallel()
	shows(t, "local-write-is-refused-later", func(s *stage) error {
		g, back := s.skipAMove()
		spent := g.writeLocally("spend", spendFromBank, "spend")
		back()
		s.pass(progressWithin)
		if reply := g.callWith(spent.Session, s.owner, "count", countN, ""); reply.Err != nil && reply.Err.Code == call.SessionLost {
			return reply.Err
		}
		return nil
	})
}
