package groups

import (
	"slices"

	"tagalong/internal/node/invoke"
	"tagalong/internal/node/route"
)

// awaitWitnesses keeps a write until peers have borne out its time, and its client's next ones behind it.
func (s *Server) awaitWitnesses(g *group, c *route.Call) verdict {
	if !s.Invoker.AwaitsWitnesses(c) && !g.followsUnwitnessed(c) {
		return goOn
	}
	s.wait(g, c, forWitnesses)
	if !g.unwitnessed {
		g.unwitnessed = true
		s.Invoker.AfterWitness(func() {
			g.unwitnessed = false
			s.resume(g)
		})
	}
	return stop
}

func (g *group) followsUnwitnessed(c *route.Call) bool {
	if g.unwitnessed && len(c.Order.After) > 0 {
		for _, w := range slices.Backward(g.waiting) {
			if w.reason == forWitnesses && invoke.Follows(c, w.Call) {
				return true
			}
		}
	}
	return false
}
