package copies

import (
	"slices"
	"time"

	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

var _ = Stories.Tell(stage.Story{Name: "a group leaves two disks that are then lost, before the directory has heard of the move", Kind: stage.Strict, Play: func(s *stage.Stage) {
	s.Drop(stage.Anyone, s.B, wire.Update)
	s.Drop(stage.Anyone, stage.Anyone, wire.Consultation)
	s.Voter(s.G, s.C, s.D, s.ByName["r2"])
	s.Pass(2 * time.Second)
	s.Drop(s.C, stage.Anyone, wire.Call) // by which it would tell the directory in the end
	s.LoseForGood(s.Owner, s.A)
	s.Await(sim.RepairWithin, func() string {
		if !slices.ContainsFunc(s.Machines, func(m *sim.Machine) bool { return stage.Status(m).Stranded > 0 }) {
			return "no node takes the group for lost"
		}
		return ""
	})
	s.Heal()
	s.Await(sim.RepairWithin, func() string {
		if slices.ContainsFunc(s.Machines, func(m *sim.Machine) bool { return stage.Status(m).Stranded > 0 }) {
			return "the group is still taken for lost"
		}
		return ""
	})
}, Catches: []string{"a group that was found lost stays so"}})
