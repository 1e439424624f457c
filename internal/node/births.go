package node

import (
	"tagalong/internal/node/directory"
	"tagalong/internal/node/liveness"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// viable puts off the birth of one of the platform's own groups until most of its voters have been heard from. No repair could move
// a group that never had a quorum, and no other name can stand in for it.
func viable(health *liveness.View) func(*directory.Request) bool {
	return func(birth *directory.Request) bool {
		return !birth.Group.System() || mutant.On("a shard is born on dead regionals") || birth.Entry.Config.Quorum(func(voter state.VoterID) bool {
			if health.HeardLately(voter.Node) {
				return true
			}
			health.Probe(voter.Node)
			return false
		})
	}
}
