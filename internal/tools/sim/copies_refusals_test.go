package sim

import (
	"tagalong/internal/call"
	"tagalong/internal/wire"
)

// bumpTwiceUnderOneID has a far site answer a call early, under an ID that another has just used at the owner.
func (s *stage) bumpTwiceUnderOneID() (g aside, second call.Reply) {
	g = s.farAt(s.c)
	defer s.hold(anyone, s.c, wire.Update)()
	req := invoking(g.Group, "bump", `{"key":"twice","n":20}`, s.timedID(0))
	s.mustWork(s.callAt(s.owner, req).Err)
	req.Argument, req.FreshID = []byte(`{"key":"twice","n":300}`), true
	return g, s.callAt(s.c, req)
}

var _ = copiesStories.tell(

	story{"another call under a used ID is marked fresh, and comes to a far site", causal, func(s *stage) {
		_, second := s.bumpTwiceUnderOneID()
		s.mustGet(call.Conflict, second)
	}, nil},
)
