package route

import "tagalong/internal/node/turn"

// hasty reports whether the call could be late if it had to wait for a turn at each node on its way.
func (e *pendingCall) hasty() bool {
	r := e.router
	if e.options.Due == 0 {
		return false
	}
	// The owner's quorum is taken to be half as far from it as this node is.
	needs := r.Health.RoundTrip(e.target)*3/2 + 3*turn.Gap
	if e.options.Writes {
		needs += 2 * r.UsualSync() // a voter may have to wait out one sync before it starts another
	}
	return r.Now()+needs > e.options.Due
}
