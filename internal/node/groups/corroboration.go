package groups

import (
	"slices"

	"tagalong/internal/node/invoke"
	"tagalong/internal/node/route"
)

// awaitCorroboration keeps a write until peers have borne out its time, and its client's next ones behind it.
func (s *Server) awaitCorroboration(g *group, c *route.Call) verdict {
	if !s.Invoker.AwaitsCorroboration(c) && !g.followsUncorroborated(c) {
		return goOn
	}
	s.wait(g, c, forCorroboration)
	if !g.uncorroborated {
		g.uncorroborated = true
		s.Invoker.AfterCorroboration(func() {
			g.uncorroborated = false
			s.resume(g)
		})
	}
	return stop
}

func (g *group) followsUncorroborated(c *route.Call) bool {
	if g.uncorroborated && len(c.Order.After) > 0 {
		for _, w := range slices.Backward(g.waiting) {
			if w.reason == forCorroboration && invoke.Follows(c, w.Call) {
				return true
			}
		}
	}
	return false
}
