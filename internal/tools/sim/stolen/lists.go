package stolen

import (
	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/service"
	"tagalong/internal/tools/sim/stage"
)

var _ = Stories.Tell(stage.Story{Name: "a stolen edge lists a function's groups", Kind: stage.Strict, Play: func(s *stage.Stage) {
	for cursor, more := "", true; more; {
		err := s.Command(s.C, func(n *node.Node, done func(*call.Error)) {
			n.List(s.G.Function, cursor, service.LivingGroups, func(names []string, next string, err *call.Error) {
				if cursor = next; len(names) > 0 {
					s.Failf("it is given %q", names)
				}
				done(err)
			})
		})
		more = cursor != "" && err == nil
	}
}, Catches: []string{"an edge lists the directory"}})
