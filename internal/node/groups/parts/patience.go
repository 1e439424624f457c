package parts

import (
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

const (
	// lately is for how long a player's call bears on work that can wait.
	lately = 4 * time.Second
	// smallCluster has a lost disk's voters replaced at full speed, which keeps the 40 s that a local cluster is promised.
	smallCluster = 128
)

// HasCallers reports whether players have called here lately.
func (n *Node) HasCallers() bool { return n.Router.CalledAt != 0 && n.Now()-n.Router.CalledAt < lately }

// Late reports whether work waits so long that calls may be late for it, or with no calls, that peers may find the node down.
func (n *Node) Late() bool {
	const forCalls, forPeers = 2 * time.Millisecond, 20 * time.Millisecond
	return n.Router.Overloaded || n.Wait > forPeers || n.Wait > forCalls && n.HasCallers()
}

// MayWait reports whether a group's repair should yield to calls: it lacks one of five voters or its backstop, so it can lose another, and it has its owner.
func (n *Node) MayWait(name state.Group, config *state.Config, owner member.ID) bool {
	if name.System() || len(config.Voters) < 5 || config.Joint() || mutant.On("repairs don't yield to calls") {
		return false
	}
	missing := 0
	for _, voter := range config.Replicas() {
		if retired := n.Table.Retired(voter); retired || n.Health.Lost(voter.Node) {
			if missing++; voter.Node == owner || retired && len(n.Catalog.Members()) <= smallCluster {
				return false
			}
		}
	}
	return missing == 1 || missing > 1 && mutant.On("a group with no voter to spare waits its turn")
}
