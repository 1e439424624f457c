package groups

import (
	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// serveDeleted keeps a group at full strength until its end is published. That takes hours if it has changes for a feed that is full.
func (s *Server) serveDeleted(g *group, c *route.Call) {
	var renumbering route.Renumbering
	ended := route.Ended(c.Group)
	switch {
	case c.Op == route.Remains && state.RemainsFit(g.Keys()):
		if ended.Result = state.Remains(&g.Header, g.Keys()); ended.Result == nil {
			ended.Result = (&state.Archive{Level: g.Header.Level}).Bytes()
		}
		s.publishSoon(g) // a restore may be waiting for that
	case mutant.On("a deleted group is left unrepaired"):
	case c.Op == route.Touch:
		s.maintain(g, c, nil, func(bool) {})
	case c.Op == route.Renumber && wire.Decode(c.Argument, &renumbering) == nil:
		s.maintain(g, c, &renumbering, func(bool) {})
	}
	s.answerDeleted(g, c, ended)
}

// answerDeleted is for an owner that has yet to be released. Only the directory knows whether a restore has revived its group since.
func (s *Server) answerDeleted(g *group, c *route.Call, ended *route.Answer) {
	generation := g.Header.Config.Generation()
	g.Read(core.Committed, func(ok bool) {
		if !ok || mutant.On("a deleted group's owner answers by itself") {
			s.settle(g, c, ok, ended)
			return
		}
		s.Router.Consult(directory.Get, &directory.Request{Group: c.Group}, 0, func(entry *directory.Entry, err *call.Error) {
			switch {
			case err != nil:
				s.Router.Answer(c, route.NotNow(call.NoQuorum, "the directory is out of reach: %s", err.Detail))
			case entry != nil && entry.Config.Generation() > generation:
				if r := s.Table.Get(c.Group); r != nil {
					r.Obey(entry.Config)
				}
				s.Router.Miss(c)
			default:
				s.Router.Answer(c, ended)
			}
		})
	})
}

// Drained implements feed.Owner.
func (s *Server) Drained(name state.Group) {
	if r := s.Table.Get(name); r != nil && r.Owns() {
		s.publishSoon(s.group(r))
	}
}
