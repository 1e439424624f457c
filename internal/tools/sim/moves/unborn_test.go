package moves

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

func TestRepairFindsUnbornGroupsWhoeverOwnsTheirShard(t *testing.T) {
	stage.PlayIn(t, sim.SmallCity(city.Near, 1, 3, 2, 1), func(s *stage.Stage) {
		s.Found()
		entry := s.ByName["e1"]
		var unborn []*sim.TrackedGroup
		for range 12 {
			s.G = s.AddGroup("kv", call.Strict)
			s.MustWriteAt(entry, sim.ProgressWithin)
			leaveUnborn(s, entry)
			unborn = append(unborn, s.G)
		}
		// A group on every node, whose owner is slow to repair it, keeps their repairs going while the shards go home.
		s.G = s.Groups[0]
		partner := s.Machines[slices.IndexFunc(s.Machines, func(m *sim.Machine) bool { return m.Disk.VoterOf(s.G.Group) != nil })]
		s.SettleOn(entry, s.ByName["e2"], s.Machines[0], s.Machines[1], s.Machines[2])
		s.After(8*time.Second, s.Drop(entry, stage.Anyone, wire.Enlist))
		s.LoseInTurn(partner)
		s.LoseInTurn(s.ByName["e2"])
		for _, s.G = range unborn {
			s.MustWriteAt(entry, sim.ProgressWithin)
		}
	})
}

func TestStatusNamesAGroupThatHasLostMostOfItsVoters(t *testing.T) {
	stage.PlayIn(t, sim.SmallCity(city.Near, 1, 3, 2, 1), func(s *stage.Stage) {
		s.Found()
		s.G = s.AddGroup("kv", call.Strict)
		s.MustWriteAt(s.Machines[0], sim.ProgressWithin)
		leaveUnborn(s, s.ByName["e1"])
		s.RemoveTogether(s.Machines[3:]...)
		s.Await(sim.RepairWithin, func() string {
			if status := stage.Status(s.Machines[0]); status.Stranded != 1 || !slices.Equal(status.SomeStranded, []string{s.G.String()}) {
				return "it isn't named"
			}
			return ""
		})
		if _, err := s.Inspect(s.Machines[0], s.G); err == nil || !strings.Contains(err.Detail, service.NeverAnswers) {
			s.Failf("an inspection gives %v", err)
		}
	})
}

func TestABirthAtAnotherLevelNamesNoLostDisk(t *testing.T) {
	stage.PlayIn(t, sim.SmallCity(city.Near, 1, 3, 2, 1), func(s *stage.Stage) {
		s.Found()
		entry, lost := s.ByName["e1"], s.ByName["e2"]
		s.G = s.AddGroup("kv", call.Strict)
		s.MustWriteAt(s.Machines[0], sim.ProgressWithin)
		name := s.NameInShardOf(s.G)
		dark := keepInTheDark(s, entry)
		lost.ReplaceDisk(sim.NewDisk())
		lost.Start()
		s.Pass(5 * time.Second)
		_ = s.Command(entry, func(at *node.Node, done func(*call.Error)) { at.Create(name, call.Bounded, done) }) // it may be put off
		for _, m := range s.Machines {
			if voter := m.Disk.VoterOf(name); voter != nil && voter.Header.Config.Has(state.VoterID{Node: member.IDOf(lost.Name), Incarnation: 1}) {
				s.Failf("the group is born on a lost disk")
			}
		}
		dark()
		s.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(name, call.Bounded, done) })
	})
}
