package route

import (
	"cmp"

	"tagalong/internal/call"
	"tagalong/internal/member"
)

var framePassedOver = &news{
	concerns: func(e *pendingCall, peer member.ID) bool { return e.call.Op == Invoke && e.awaits(peer) },
	act: func(e *pendingCall) {
		links := e.router.Links
		e.lastError = cmp.Or(e.lastError, call.Errorf(call.Overloaded, "large frames fill the room that %s has for them", links.Name(e.router.Self)))
		e.hurry(leastRepeat)
	},
}

// repeatPassedOver does for a large answer that this node had no room for what fit does at its sender.
// The frame was never read, so it may have had the answer to any call that awaits that peer. OnGap sees to watches.
func (r *Router) repeatPassedOver() {
	var peers []string
	peers, r.passedOver = r.Links.PassedOver(r.passedOver)
	for _, peer := range peers {
		r.spread(&r.calls, framePassedOver, member.IDOf(peer))
	}
}
