package copies

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

var _ = Stories.Tell(

	stage.Story{Name: "a write is repeated at a cut-off site, after a deploy has made its method a read", Kind: stage.Causal, Play: func(s *stage.Stage) {
		g := s.AsideAt(s.C)
		deaf, id := s.Drop(stage.Anyone, s.C, wire.Update), s.TimedID(0)
		s.MustWork(g.CallWith("", s.Owner, "bump", stage.Gift, id).Err)
		s.MustWork(s.Command(s.Owner, func(at *node.Node, done func(*call.Error)) {
			manifest := sim.Functions["spent kv"].Manifest()
			at.Deploy("kv", function.Code{Module: "spent", Export: "spent kv"}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
		}))
		s.Isolate(s.C)
		deaf()
		s.Pass(3 * time.Second)
		s.MustGet(call.NoQuorum, g.CallWith("", s.C, "bump", stage.Gift, id))
	}, Catches: []string{"a method that is a read has always been one"}},
)
