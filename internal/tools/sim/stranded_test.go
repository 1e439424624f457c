package sim

import (
	"testing"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/tools/city"
)

func TestAGroupThatIsLostForGoodHoldsNothingUp(t *testing.T) {
	for _, level := range []call.Level{call.Strict, call.Bounded, call.Causal} {
		t.Run(level.String(), func(t *testing.T) {
			playIn(t, smallCity(city.Near, 1, 4, 4, 1), func(s *stage) {
				s.found()
				s.g = s.addGroup("kv", level)
				e1, e2, r4 := s.byName["e1"], s.byName["e2"], s.byName["r4"]
				s.mustWriteAt(e1, progressWithin)
				s.settleOn(e1, e2, r4)
				e3 := s.byName["e3"]
				for range 5 {
					s.mustWriteAt(e3, progressWithin) // a causal group's last are still at their site
				}
				s.removeTogether(e1, e2)
				s.pass(repairWithin / 4)
				s.await(repairWithin, func() string {
					for _, m := range s.machines {
						if m.process != nil && m.status().UnderStrength > 0 {
							return m.Name + " goes on repairing"
						}
					}
					return ""
				})
				holders := []*machine{r4}
				if level == call.Causal {
					holders = append(holders, e3)
				}
				for _, m := range holders {
					s.setStanding(member.Draining, m)
					s.await(repairWithin, func() string {
						if status := m.status(); status.Seats+status.Streams != status.Remnants || status.Remnants == 0 {
							return m.Name + " doesn't say what it can't hand over"
						}
						return ""
					})
				}
			})
		})
	}
}
