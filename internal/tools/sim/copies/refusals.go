package copies

import (
	"tagalong/internal/call"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// bumpTwiceUnderOneID has a far site answer a call early, under an ID that another has just used at the owner.
func bumpTwiceUnderOneID(s *stage.Stage) (g stage.Aside, second call.Reply) {
	g = s.FarAt(s.C)
	defer s.Hold(stage.Anyone, s.C, wire.Update)()
	req := stage.Invoking(g.Group, "bump", `{"key":"twice","n":20}`, s.TimedID(0))
	s.MustWork(s.CallAt(s.Owner, req).Err)
	req.Argument, req.FreshID = []byte(`{"key":"twice","n":300}`), true
	return g, s.CallAt(s.C, req)
}

var _ = Stories.Tell(

	stage.Story{Name: "another call under a used ID is marked fresh, and comes to a far site", Kind: stage.Causal, Play: func(s *stage.Stage) {
		_, second := bumpTwiceUnderOneID(s)
		s.MustGet(call.Conflict, second)
	}},
)
