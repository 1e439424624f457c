package route

import (
	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// An edge may have been stolen. So a call that needs a regional's authority notes the edge that it has come through,
// and only regionals are heard about the platform's own groups, which only they hold.

// noteEdge takes a regional's word for where a call has been, and nobody else's.
func (r *Router) noteEdge(from member.ID, c *Call) {
	if (c.Op.ForOperators() || c.Group.System()) && !r.Links.IsRegional(from) && (c.Entry == from || !mutant.On("a call is from the entry that it names")) {
		if c.Edge = from; c.Group.System() && !mutant.On("an edge's call to a platform's group is taken whole") {
			*c = c.essentials()
		}
	}
}

// essentials leaves out whatever a group might keep of a call. A ballot could be the last that there is, and an ID one that is never forgotten.
// An edge needs neither: it has no voter in the platform's own groups, and all that it may ask of them can be repeated.
func (m *Call) essentials() Call {
	return Call{
		Group: m.Group, Op: m.Op, Method: m.Method, Argument: m.Argument, Lazy: m.Lazy, MayWrite: m.MayWrite,
		Envelope: Envelope{
			Entry: m.Entry, Number: m.Number, Timeout: m.Timeout, Birth: m.Birth, Via: m.Via, Gone: m.Gone,
			Hops: m.Hops, Tainted: m.Tainted, Path: m.Path, Edge: m.Edge,
		},
		Attempt: Attempt{Arrived: m.Arrived},
	}
}

// hears reports whether a peer's word about a group counts.
func (r *Router) hears(from member.ID, group state.Group) bool {
	return !group.System() || r.Links.IsRegional(from)
}

// receiveAnswer takes an answer to one of this node's calls, or passes it on to its entry.
func (r *Router) receiveAnswer(from member.ID, a *Answer) {
	if a.Entry != r.Self {
		a.ByEdge = a.ByEdge || !r.Links.IsRegional(from) && !mutant.On("a regional makes an edge's answer its own")
		r.Links.Send(a.Entry, r.fit(a, a.Entry))
		return
	}
	e := r.pendingCalls[a.Number]
	if e != nil && (!e.call.Group.System() || r.Links.IsRegional(from) && !a.ByEdge || mutant.On("an edge answers for the root")) {
		a.Relayed = from != a.Node
		e.onAnswer(a)
	}
}
