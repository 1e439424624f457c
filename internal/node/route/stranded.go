package route

import "tagalong/internal/node/state"

// Stranded reports whether too many of a config's disks are retired for it ever to have a quorum.
func (r *Router) Stranded(config *state.Config) bool {
	return !config.Quorum(func(voter state.VoterID) bool { return !r.Guard.Retired(voter.Node, voter.Incarnation) })
}
