package lane

import (
	"tagalong/internal/call"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/placement"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// Busy reports whether the lane has no room for work that can be left undone.
func (l *Lane) Busy() bool {
	return l.Router.InFlight() >= l.Part(l.places.Limit/2) || l.Intake.Overloaded()
}

// Approach draws a group toward this node, or fetches a copy of it.
func (l *Lane) Approach(group call.Group, text string, caller call.Caller) {
	token, err := l.tokens.Parse(text)
	d := l.catalog.Current(group.Function)
	if err != nil || d == nil || invoke.CheckName(group) != nil {
		return
	}
	// Only those who may call a group have a say in where it is.
	name := state.GroupOf(group)
	if !d.Manifest.Opens(caller, group.Name) || l.Copies.Approached(name, token.Past) || l.nearby.has(name, l.Now()) {
		return
	}
	l.rooms.Send(&route.Call{Group: name, Op: route.Approach, Lazy: true}, route.Options{Route: token.Route}, func(a *route.Answer) {
		if a.Err != nil {
			return
		}
		if owner := a.Token.Route.Owner; owner != 0 && l.Health.RoundTrip(owner) <= placement.NextDoor {
			l.nearby.add(name, l.Now())
		}
		l.Copies.Consider(name, a, true)
	})
}
