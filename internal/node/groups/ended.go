package groups

import (
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// awaitsExpiry puts off a write that may fit its group once the keys that have ended are removed, and reports whether it did.
func (s *Server) awaitsExpiry(g *group, c *route.Call, job *invoke.Job, d *state.Draft, excess int64) bool {
	if !state.MayFree(d, s.Health.Time().UnixMilli(), excess) || mutant.On("ended keys fill a group") {
		return false
	}
	later := route.NotNow(call.Overloaded, "%q is full until its keys that have ended are removed", g.Group)
	if c.Op == route.Invoke {
		s.Router.Answer(c, later)
	} else {
		s.refuse(g, c, job, function.Outcome{Err: later.Err})
	}
	return true
}
