package disks

import (
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

func TestADeletedGroupIsNotTakenForALostOne(t *testing.T) {
	stage.PlayIn(t, sim.SmallCity(city.Near, 1, 4, 4, 1), func(s *stage.Stage) {
		s.Found()
		e1, e2, r4 := s.ByName["e1"], s.ByName["e2"], s.ByName["r4"]
		for range 150 { // more than the scrub looks at when a node starts
			s.G = s.AddGroup("kv", call.Strict)
			s.MustWriteAt(e1, sim.ProgressWithin)
			s.SettleOn(e1, e2, r4)
		}
		e2.Crash()
		for _, g := range s.Groups {
			s.Demand("delete", func(at *node.Node, done func(*call.Error)) { at.Delete(g.Group, done) })
		}
		s.Pass(5 * time.Second)
		for _, m := range []*sim.Machine{r4, e1} {
			s.RemoveTogether(m)
			s.Pass(10 * time.Second)
		}
		s.Drop(stage.Anyone, e2, wire.Audit, wire.Release) // as if all who knew of its voters were gone
		e2.Start()
		s.Pass(5 * time.Second)
		s.SetStanding(member.Draining, e2)
		s.Await(sim.RepairWithin, func() string {
			if status := stage.Status(e2); status.Remnants > 0 || status.Voters > 0 {
				return "its voters stay"
			}
			return ""
		})
	})
}
