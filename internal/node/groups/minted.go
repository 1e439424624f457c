package groups

import (
	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// MintedBeforeThisRun implements core.Listener.
func (s *Server) MintedBeforeThisRun(name state.Group) bool {
	return s.Catalog.MintedBeforeThisRun(name)
}

// MayBearUnlisted implements core.Listener.
func (s *Server) MayBearUnlisted(name state.Group) bool {
	return s.Catalog.MayBearUnlisted(name) || mutant.On("voter takes the entry's word for a minted name")
}

// Vet implements core.Listener. It shares the audit's turn, since both ask whether the voter is wanted.
func (s *Server) Vet(r *core.Replica) {
	g := s.group(r)
	if g.auditing {
		return
	}
	g.auditing = true
	g.Pins++
	vetted := g.BeginVetting()
	s.Router.Consult(directory.Get, &directory.Request{Group: g.Group}, 0, func(entry *directory.Entry, err *call.Error) {
		g.auditing = false
		g.Pins--
		switch {
		case err != nil || g.Dropped():
		case entry == nil:
			vetted(state.Config{Number: 1})
		case !g.Obey(entry.Config):
			vetted(entry.Config)
		}
	})
}
