package core

import "tagalong/internal/node/state"

// LastCommitted is the latest header that the owner knows to have committed, or a zero one. It is valid within the turn.
func (r *Replica) LastCommitted() *state.Header { return r.lead.committed }
