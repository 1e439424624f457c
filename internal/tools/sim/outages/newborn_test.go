package outages

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/city"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

func TestAGroupIsBornAtARestartedEdgeBesideOneThatHasJustGoneOut(t *testing.T) {
	stage.PlayIn(t, sim.SmallCity(city.Near, 1, 3, 2, 1), func(s *stage.Stage) {
		s.Found()
		s.Remember()
		restarted, out := s.ByName["e1"], s.ByName["e2"]
		s.G = s.AddGroup("kv", call.Strict)
		s.StopCleanly(restarted)
		s.StopCleanly(out)
		restarted.Start()
		s.MustWriteAt(restarted, sim.ProgressWithin)
	})
}

func TestARestartedNodeVotesInAGroupThatWasBornAmongStrangers(t *testing.T) {
	t.Parallel()
	stage.MustShow(t, "restart-awaits-voter-never-heard", "stuck: after 12s, put", stage.Story{Kind: stage.Strict, Play: func(s *stage.Stage) {
		s.Remember()
		entry := s.Annex("far-")
		s.G = s.AddNamed(s.NameInShardOf(s.G), call.Strict)
		s.Drop(entry, stage.Anyone, wire.Update)
		s.Begin(entry, s.Put())
		if !s.Within(3*time.Second, func() bool { return entry.Disk.VoterOf(s.G.Group) != nil }) {
			s.Failf("the group isn't born at its entry")
		}
		first := state.Nodes(entry.Disk.VoterOf(s.G.Group).Header.Config.Voters)
		entry.Crash()
		for _, m := range s.AllOf(member.Edge) {
			if m != entry && slices.Contains(first, stage.ID(m)) {
				s.RestartCleanly(m)
			}
		}
		s.MustWriteAt(s.B, 2*sim.FailOverWithin)
	}})
}
