package moves

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/core"
	"tagalong/internal/node/groups/parts"
	"tagalong/internal/node/state"
)

const leavingReason = "its owner is stopping"

// HandOver gives other voters the groups that would be slow to take over, and calls done for each. A player's own group isn't one:
// its next call wins it by a bid, as quickly as any write. But a crowd's calls would bid against each other, and the other kinds have no bids.
func (mv *Mover) HandOver(done func()) (groups int) {
	var shared []*Group
	mv.Table.Recent(mv.Part(reviewedVoters), func(r *core.Replica) {
		g := mv.owner.Moving(r, false)
		if g != nil && r.Owns() && len(shared) < mv.Part(parts.MaxChanges*2) && (r.Group.System() || r.Header.Level != call.Strict || g.tally.Busy(mv.Now()) && !mv.personal(r.Group)) {
			shared = append(shared, g)
		}
	})
	for _, g := range shared {
		if mv.HandTo(g.Replica, mv.Successor(&g.Header.Config), leavingReason, done) {
			groups++
		}
	}
	return groups
}

// Successor gives the place of the first other voter that is fit to lead, or -1.
func (mv *Mover) Successor(config *state.Config) int {
	return slices.IndexFunc(state.Nodes(config.Voters), func(node member.ID) bool {
		return node != mv.Self && mv.Health.Steady(node) && !mv.Health.Full(node)
	})
}

// HandTo passes a group to the voter in a place of its config, and reports whether that is under way. Its voters stay the same.
func (mv *Mover) HandTo(g *core.Replica, place int, reason string, done func()) bool {
	if place < 0 || !g.Owns() || g.Reconfiguring() || !g.Header.Config.Has(g.ID) || !g.QuorumInReach() || len(DeadVoters(g)) > 0 {
		return false
	}
	voters := state.Nodes(g.Header.Config.Voters)
	voters[0], voters[place] = voters[place], voters[0]
	g.Reconfigure(voters, reason, true, func(bool) { done() })
	return true
}
