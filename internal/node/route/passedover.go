package route

import (
	"cmp"
	"slices"
	"time"

	"tagalong/internal/call"
)

// repeatPassedOver does for a large answer that this node had no room for what fit does at its sender.
// The frame was never read, so it may have had the answer to any call that awaits that peer.
func (r *Router) repeatPassedOver(now time.Duration) {
	peers, count := r.Links.PassedOver(r.passedOver)
	if r.passedOver = count; peers == nil {
		return
	}
	full := call.Errorf(call.Overloaded, "large frames fill the room that %s has for them", r.Links.Name(r.Self))
	for _, number := range r.inOrder {
		e := r.pendingCalls[number]
		if e == nil || e.call.Op != Invoke || e.call.Watch.For > 0 { // OnGap sees to watches
			continue
		}
		if slices.Contains(peers, r.Links.Name(e.target)) || slices.Contains(peers, r.Links.Name(e.heldBy)) {
			e.lastError, e.retryAt, e.hurried = cmp.Or(e.lastError, full), min(e.retryAt, now+leastRepeat), true
		}
	}
}
