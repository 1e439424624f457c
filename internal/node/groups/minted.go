package groups

import (
	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/minted"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// MintedBeforeThisRun implements core.Listener.
func (s *Server) MintedBeforeThisRun(name state.Group) bool {
	return s.Catalog.MintedBeforeThisRun(name)
}

// MustList implements core.Listener.
func (s *Server) MustList(name state.Group) bool {
	closed := s.Catalog.MayBeClosed()
	if !closed && s.Guard.Losses() == 0 {
		return false
	}
	birth, shaped := minted.Parse(name)
	return shaped && (closed || s.Catalog.Depleted(birth.Voters) && !mutant.On("a voter that has called a name unused joins its group"))
}

// lookUp gives a group's entry. If there is none and MustList, it asks for the birth, which a lapsed name is refused.
func (s *Server) lookUp(name state.Group, done func(*directory.Entry, *call.Error)) {
	s.Router.Consult(directory.Get, &directory.Request{Group: name}, 0, func(entry *directory.Entry, err *call.Error) {
		if entry != nil || err != nil || !s.MustList(name) {
			done(entry, err)
			return
		}
		birth, _ := minted.Parse(name)
		s.Router.Consult(directory.Birth, &directory.Request{Group: name, Entry: *directory.MintedEntry(name, birth), AtDefault: true}, 0, done)
	})
}

// MayBearUnlisted implements core.Listener.
func (s *Server) MayBearUnlisted(name state.Group) bool {
	return s.Catalog.MayBearUnlisted(name) || mutant.On("voter takes the entry's word for a minted name")
}

// Vet implements core.Listener.
func (s *Server) Vet(r *core.Replica) {
	g := s.group(r)
	if g.vetting {
		return
	}
	g.vetting = true
	g.Pins++
	vetted := g.BeginVetting()
	if g.Group == directory.Root && !mutant.On("the root waits for its own directory") {
		g.Pins++
		s.Router.Places.FirstRootConfig(func(number uint64) {
			if g.Pins--; number != 0 && !g.Dropped() {
				vetted(state.Config{Number: number})
			}
		})
	}
	s.lookUp(g.Group, func(entry *directory.Entry, err *call.Error) {
		g.vetting = false
		g.Pins--
		switch {
		case err != nil || g.Dropped() || entry == nil && s.MustList(g.Group):
		case entry == nil:
			vetted(state.Config{Number: 1})
		case !g.Obey(entry.Config):
			vetted(entry.Config)
		}
	})
}
