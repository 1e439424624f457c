package groups

import (
	"tagalong/internal/call"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// deleteUnmendable ends a group that can have no owner again. The directory's entry stands in for the commit.
func (s *Server) deleteUnmendable(g *group, c *route.Call) {
	if s.answerUnlessOperators(c) {
		return
	}
	if why := s.needsOwnerToEnd(g); why != "" {
		s.Router.Answer(c, route.Refusal(call.Conflict, "%q is damaged on most of its replicas, and can't be deleted, since %s: first `tagalong recover --force` it", g.Group, why))
		return
	}
	if s.answerIfBarred(g, c) {
		return
	}
	header := g.Header
	header.Deleted, c.Tainted = true, true
	entry := directory.EntryOf(&header)
	request := &directory.Request{Group: g.Group, Entry: entry, Remains: state.Remains(&header, g.Keys())}
	s.Router.Consult(directory.Publish, request, 0, func(stored *directory.Entry, _ *call.Error) {
		if stored == nil || stored.Born != entry.Born {
			s.Router.Answer(c, route.NotNow(call.NoQuorum, "the directory has not recorded the end of %q", c.Group))
			return
		}
		s.published(g, &header, &entry)
		s.Router.Answer(c, route.Ended(c.Group))
	})
	s.Doubt(g.Replica) // a restore may have revived the group since
}

// needsOwnerToEnd names what others rely on, and an unmendable group can't give them.
func (s *Server) needsOwnerToEnd(g *group) string {
	switch {
	case !g.OnlyValuesDamaged() || !state.RemainsFit(g.Keys()):
		return "its counts of messages can't be kept"
	case state.HasMessages(g.Keys()):
		return "it has messages to deliver"
	case s.feeder.ReportsEnd(g.Replica):
		return "its feed would never hear of that"
	}
	return ""
}
