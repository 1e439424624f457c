package groups

import (
	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
)

// answerDeleted is for an owner that has yet to be released. Only the directory knows whether a restore has revived its group since.
func (s *Server) answerDeleted(g *group, c *route.Call) {
	if c.Op == route.Touch && g.Header.Lingers() {
		s.Moves.Place(&g.moves)
	}
	generation := g.Header.Config.Generation()
	g.Read(core.Committed, func(ok bool) {
		if !ok || mutant.On("a deleted group's owner answers by itself") {
			s.settle(g, c, ok, route.Ended(c.Group))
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
				s.Router.Answer(c, route.Ended(c.Group))
			}
		})
	})
}
