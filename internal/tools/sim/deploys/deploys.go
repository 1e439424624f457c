package deploys

import (
	"bytes"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
)

// lavishly deploys that code, with no migration and no local writes.
func lavishly(at *node.Node, done func(*call.Error)) {
	at.Deploy("kv", function.Code{Module: "lavish", Export: "lavish kv"}, sim.Functions["lavish kv"].Manifest(), func(_ function.Deployment, err *call.Error) { done(err) })
}

func deployLavishly(s *stage.Stage) { s.MustWork(s.Command(s.Owner, lavishly)) }

func mustDouble(g stage.Aside, reply call.Reply) {
	if !bytes.Contains(reply.Result, []byte("doubled")) {
		g.Failf("a new call gives %s, %v", reply.Result, reply.Err)
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "a rollback is overtaken by a deploy", Kind: stage.Strict, Play: func(s *stage.Stage) {
		var seen function.Deployment
		s.Demand("look", func(n *node.Node, done func(*call.Error)) {
			versions := n.Functions()
			seen = versions[slices.IndexFunc(versions, func(d function.Deployment) bool { return d.Name == s.G.Function })]
			done(nil)
		})
		s.Demand("deploy", sim.Deployment(seen.Name, 1))
		seen.Version++
		err := s.Command(s.C, func(n *node.Node, done func(*call.Error)) {
			n.DeployVersion(seen, func(_ function.Deployment, err *call.Error) { done(err) })
		})
		if err == nil || err.Code != call.Conflict {
			s.Failf("the rollback gave %v", err)
		}
	}},
)
