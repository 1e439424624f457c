package route

import (
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/session"
)

// guess gives a route to a group that this node has none for.
func (r *Router) guess(group state.Group) session.Route {
	if group.System() {
		return session.Route{Voters: r.Places.Guess(group)}
	}
	if owner := r.Places.Owner(group); owner != 0 && owner != r.Self && r.Health.Up(owner) {
		return session.Route{Owner: owner, Voters: []member.ID{owner}}
	}
	return session.Route{}
}

// Finds reports whether a call with a client's route would know where to go at once.
func (r *Router) Finds(group state.Group, hint session.Route) bool {
	known, guessed := r.Route(group), r.guess(group)
	return known.Known() || guessed.Known() || hint.Known() && r.namesMembers(hint)
}

// freshen tries first the node that a group was last seen at, if that is nearer than the one that a client remembers. Either may be the older news.
func (r *Router) freshen(group state.Group, route session.Route) session.Route {
	if seen := r.guess(group).Owner; seen != 0 && seen != route.Owner && (route.Owner == 0 || r.Health.RoundTrip(seen) < r.Health.RoundTrip(route.Owner)) {
		route.Owner = seen
	}
	return route
}

// guessAgain follows a miss with the node that the group was last seen at, and reports whether that is another.
func (e *pendingCall) guessAgain(missing member.ID) bool {
	guess := e.router.guess(e.call.Group)
	fresh := e.attempts == 1 && e.call.Birth == nil && guess.Owner != 0 && guess.Owner != missing
	if fresh {
		e.route = guess
	}
	return fresh
}

// onDeadGuess reports whether all that a call knows of its group is one node, which is down.
func (e *pendingCall) onDeadGuess() bool {
	return e.route.Epoch == 0 && len(e.route.Voters) == 1 && !e.call.Group.System() && !e.router.Health.Up(e.route.Voters[0]) &&
		!mutant.On("a call keeps to a guessed owner that is down")
}

// dropGuess finds such a call's other voters without the directory, which may be beyond the same cut.
func (e *pendingCall) dropGuess() {
	if !e.onDeadGuess() {
		return
	}
	r := e.router
	if known := r.Route(e.call.Group); known.Known() {
		e.route = known
	} else {
		e.askAround(r.Health.Audience(e.route.Voters[0]))
	}
}

// findWithoutDirectory is for a call that has asked the directory, and knows of no node to try. It reports whether this node has since heard of one.
func (e *pendingCall) findWithoutDirectory() bool {
	r, group := e.router, e.call.Group
	if e.lookAt == 0 || group.System() {
		return false
	}
	tried := e.route
	for _, e.route = range [...]session.Route{r.Route(group), r.guess(group)} {
		if e.target = mutant.Zero("a waiting call ignores news of its group", e.choose()); e.target != 0 {
			return true
		}
	}
	e.route = tried
	e.askRegionals()
	return false
}

// askRegionals finds a group whose shard is stopped, since one of them has a replica of it.
// The directory may also be overloaded, so however many calls wait for it, only a few ask each second.
func (e *pendingCall) askRegionals() {
	const pace, askers = time.Second, 4
	r, now := e.router, e.router.Now()
	if now < max(e.began, e.askedAllAt)+pace || e.options.Bulk || mutant.On("only the directory finds a far group") {
		return
	}
	if e.askedAllAt = now; r.lookups > askers && r.Rand.IntN(r.lookups) >= askers {
		return
	}
	for _, node := range r.Places.Guess(directory.Root) {
		if node != r.Self && r.Health.Up(node) {
			r.Links.Post(node, &where{e.call.Group, e.call.Number}, turn.LazilyIf(e.call.Lazy))
		}
	}
}

// askAround has the first few of some nodes send the group's route, if they are its voters.
func (e *pendingCall) askAround(nodes []member.ID) {
	const asked, flood = 6, 8
	r := e.router
	if e.call.Group.System() || e.options.Bulk {
		return
	}
	for _, node := range nodes[:min(len(nodes), asked)] {
		// In a flood of births they will know nothing, and these would be half of all frames.
		r.Links.Post(node, &where{e.call.Group, e.call.Number}, turn.LazilyIf(e.call.Lazy || r.birthsInARow >= flood))
	}
}
