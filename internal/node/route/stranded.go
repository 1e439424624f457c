package route

import (
	"tagalong/internal/call"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/state"
)

// Stranded reports whether too many of a config's disks are retired for it ever to have a quorum.
func (r *Router) Stranded(config *state.Config) bool {
	return !config.Quorum(func(seat state.SeatID) bool { return !r.Guard.Retired(seat.Node, seat.Incarnation) })
}

// ListedAsStranded asks the directory. Without its answer, the group is taken to be sound.
func (r *Router) ListedAsStranded(group state.Group, done func(stranded bool)) {
	r.Consult(directory.Get, &directory.Request{Group: group}, 0, func(entry *directory.Entry, _ *call.Error) {
		done(entry != nil && !entry.Deleted() && r.Stranded(&entry.Config))
	})
}
