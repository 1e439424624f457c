package sim

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/city"
	"tagalong/internal/wire"
)

func TestADeletedGroupIsNotTakenForALostOne(t *testing.T) {
	playIn(t, smallCity(city.Near, 1, 4, 4, 1), func(s *stage) {
		s.found()
		e1, e2, r4 := s.byName["e1"], s.byName["e2"], s.byName["r4"]
		for range 150 { // more than the scrub looks at when a node starts
			s.g = s.addGroup("kv", call.Strict)
			s.mustWriteAt(e1, progressWithin)
			s.settleOn(e1, e2, r4)
		}
		e2.crash()
		for _, g := range s.groups {
			s.demand("delete", func(at *node.Node, done func(*call.Error)) { at.Delete(g.Group, done) })
		}
		s.pass(5 * time.Second)
		for _, m := range []*machine{r4, e1} {
			s.removeTogether(m)
			s.pass(10 * time.Second)
		}
		s.drop(anyone, e2, wire.Audit, wire.Release) // as if all who knew of its voters were gone
		e2.start()
		s.pass(5 * time.Second)
		s.setStanding(member.Draining, e2)
		s.await(repairWithin, func() string {
			if status := e2.status(); status.Remnants > 0 || status.Voters > 0 {
				return "its voters stay"
			}
			return ""
		})
	})
}
