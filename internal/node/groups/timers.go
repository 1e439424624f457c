package groups

import (
	"tagalong/internal/call"
	"tagalong/internal/node/route"
	"tagalong/internal/node/turn"
)

// A firing is a group's timers that have fallen due and have yet to run, in their order.
type firing struct {
	timers     []string
	callsAhead int // timers and held calls take turns, so that neither starves the other
}

// fire runs the first of a group's timers now, and the others as a chore.
func (s *Server) fire(g *group, timers []string) {
	if g.firing != nil {
		g.firing.timers = timers
	} else if len(timers) > 0 {
		if g.firing = (&firing{timers, len(g.released)}); s.fireNext(g) {
			s.addChore(g, func() bool { return s.fireNext(g) })
		}
	}
}

// fireNext leaves due those that can't run now.
func (s *Server) fireNext(g *group) (more bool) {
	f := g.firing
	if f.callsAhead = min(f.callsAhead, len(g.released)) - 1; f.callsAhead < 0 && len(f.timers) > 0 && !g.running {
		s.Serve(&route.Call{Group: g.Group, Op: route.Fire, Caller: call.Caller{Kind: call.FromTimer, ID: turn.Shift(&f.timers)}})
	}
	if len(f.timers) > 0 && !g.running {
		return true
	}
	g.firing, g.overdue = nil, g.overdue || len(f.timers) > 0
	return false
}
