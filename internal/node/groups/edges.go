package groups

import (
	"encoding/json"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/catalog"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/groups/feed"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/service"
	"tagalong/internal/version"
)

// An edge may have been stolen, so it may ask only for what its own work needs. It passes operators' requests to a regional.

func (s *Server) refuseEdge(c *route.Call) {
	s.Router.Answer(c, route.Refusal(call.Forbidden, "%s: %s is an edge", call.RegionalsOnly, s.Links.Name(c.Edge)))
}

// serveEdge is Serve for an edge's call to one of the platform's own groups.
func (s *Server) serveEdge(c *route.Call) {
	if !s.edgeMayAsk(c) {
		s.refuseEdge(c)
		return
	}
	if r := s.Table.Get(c.Group); c.Birth == nil || r != nil && r.Header.Exists() || mutant.On("an edge founds a platform's group") {
		s.serve(c)
		return
	}
	s.Router.Consult(directory.Get, &directory.Request{Group: c.Group}, 0, func(entry *directory.Entry, _ *call.Error) {
		if c.Birth, c.Presumed = nil, false; entry != nil && entry.Newborn() {
			c.Birth = entry
		}
		s.serve(c)
	})
}

func (s *Server) edgeMayAsk(c *route.Call) bool {
	switch {
	case c.Op == route.Request:
		return true
	case c.Op != route.Invoke:
		return c.Op == route.Touch || mutant.On("an edge sends the root an outbox message")
	case directory.Lists(c.Method) && s.Links.Version() >= version.Fifth && !mutant.On("an edge lists the directory"):
		return false
	case c.Group == directory.Root:
		return catalog.EdgeMayAsk(c.Edge, c.Method, c.Argument)
	case c.Group.Public().Function == feed.Function:
		return feed.EdgeMayAsk(c.Method)
	case directory.Parent(c.Group) == directory.Root:
		return directory.EdgeMayAsk(c.Group, c.Method, c.Argument)
	}
	return c.Method == "" || mutant.On("an edge overwrites a module") // which reads a blob
}

// answerUnlessOperators answers a call that only an operator may make, unless it is known to be a regional's, and reports whether it did.
// A move is checked once it has something left to do, since it follows its group from owner to owner.
func (s *Server) answerUnlessOperators(c *route.Call) bool {
	if c.Edge == 0 || !c.Op.ForOperators() || retriesOutdated(c) || mutant.On("an edge is an operator") {
		return false
	}
	if entry := s.Catalog.Member(c.Entry); c.Entry == c.Edge || entry != nil && entry.Kind != member.Regional {
		s.refuseEdge(c)
		return true
	}
	return c.Op != route.Move && s.askDirectly(c)
}

// askDirectly has the entry of a call that an edge has passed on send it straight here, and reports whether that was needed.
func (s *Server) askDirectly(c *route.Call) bool {
	if c.Edge == 0 || mutant.On("an edge passes on an operator's call") {
		return false
	}
	s.Router.Answer(c, &route.Answer{Outcome: route.Direct, Node: s.Self})
	return true
}

// retriesOutdated reports whether a call is the review that any voter asks for after a deploy.
func retriesOutdated(c *route.Call) bool {
	var review service.Review
	return c.Op == route.Review && json.Unmarshal(c.Argument, &review) == nil && review.Action == service.RetryOutdated && len(review.IDs) == 0
}
