package node

import (
	"tagalong/internal/node/core"
	"tagalong/internal/node/state"
)

// oldDisks implements rollback.OldDisks.
type oldDisks struct{ *Node }

func (n oldDisks) MostOfAGroup(among func(state.VoterID) bool) (found bool) {
	const atOnce = 512
	most := func(voters []state.VoterID) bool {
		return len(voters) > 0 && (&state.Config{Voters: voters}).Quorum(among)
	}
	visit := func(_ state.Group, voter *core.Voter) {
		found = found || most(voter.Header.Config.Voters) || most(voter.Header.Config.Next())
	}
	for _, l := range n.lanes {
		for next := l.Table.Scan("", atOnce, visit); next != "" && !found; {
			next = l.Table.Scan(next, atOnce, visit)
		}
	}
	return found
}
