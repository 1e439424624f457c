package sim

import (
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/state"
	"tagalong/internal/tools/city"
	"tagalong/internal/wire"
)

func TestAGroupIsBornAtARestartedEdgeBesideOneThatHasJustGoneOut(t *testing.T) {
	playIn(t, smallCity(city.Near, 1, 3, 2, 1), func(s *stage) {
		s.found()
		s.remember()
		restarted, out := s.byName["e1"], s.byName["e2"]
		s.g = s.addGroup("kv", call.Strict)
		s.stopCleanly(restarted)
		s.stopCleanly(out)
		restarted.start()
		s.mustWriteAt(restarted, progressWithin)
	})
}

func TestARestartedNodeVotesInAGroupThatWasBornAmongStrangers(t *testing.T) {
	t.Parallel()
	mustShow(t, "restart-awaits-voter-never-heard", "stuck: after 12s, put", story{kind: strict, play: func(s *stage) {
		s.remember()
		entry := s.annex("far-")
		s.g = s.addNamed(s.nameInShardOf(s.g), call.Strict)
		s.drop(entry, anyone, wire.Update)
		s.begin(entry, s.put())
		if !s.within(3*time.Second, func() bool { return entry.disk.voterOf(s.g.Group) != nil }) {
			s.failf("the group isn't born at its entry")
		}
		first := state.Nodes(entry.disk.voterOf(s.g.Group).Header.Config.Voters)
		entry.crash()
		for _, m := range s.allOf(member.Edge) {
			if m != entry && slices.Contains(first, m.id()) {
				s.restartCleanly(m)
			}
		}
		s.mustWriteAt(s.b, 2*failOverWithin)
	}})
}
