package node

import (
	"tagalong/internal/node/directory"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// makeViable sees that one of the platform's own groups is born on voters of which most have lately been heard from, or else reports false.
// No repair could move a group that never had a quorum, and no other name can stand in for it.
// The entry may reach regionals that this node doesn't, and would propose them for ever, so this node may choose others.
func (p places) makeViable(birth *directory.Request) bool {
	health, config := p.lane().Health, &birth.Entry.Config
	heard := func(voter state.VoterID) bool { return health.HeardLately(voter.Node) }
	if !birth.Group.System() || config.Quorum(heard) || mutant.On("a shard is born on dead regionals") {
		return true
	}
	if !mutant.On("a birth keeps its entry's regionals") {
		config.Voters = p.FirstVoters(birth.Group)
	}
	return config.Quorum(heard)
}
