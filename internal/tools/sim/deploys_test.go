package sim

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
)

var _ = deploysStories.tell(
	story{"a rollback is overtaken by a deploy", strict, func(s *stage) {
		var seen function.Deployment
		s.demand("look", func(n *node.Node, done func(*call.Error)) {
			versions := n.Functions()
			seen = versions[slices.IndexFunc(versions, func(d function.Deployment) bool { return d.Name == s.g.Function })]
			done(nil)
		})
		s.demand("deploy", deployment(seen.Name, 1))
		seen.Version++
		err := s.command(s.c, func(n *node.Node, done func(*call.Error)) {
			n.DeployVersion(seen, func(_ function.Deployment, err *call.Error) { done(err) })
		})
		if err == nil || err.Code != call.Conflict {
			s.failf("the rollback gave %v", err)
		}
	}, nil},
)
