package groups

import (
	"slices"

	"tagalong/internal/node/invoke"
	"tagalong/internal/node/route"
)

// awaitsWitnesses keeps a write until peers have borne out its time, and its client's next ones behind it. It reports whether it did.
func (s *Server) awaitsWitnesses(g *group, c *route.Call) bool {
	if !s.Invoker.AwaitsWitnesses(c) && !g.followsUnwitnessed(c) {
		return false
	}
	if s.wait(g, c, forWitnesses); !g.unwitnessed {
		g.unwitnessed = true
		s.Invoker.AfterWitness(func() {
			g.unwitnessed = false
			s.resume(g)
		})
	}
	return true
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
