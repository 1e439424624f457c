package groups

import (
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// mayFitAfterExpiry reports whether a draft that is too large may fit once the keys that have ended are removed.
func (s *Server) mayFitAfterExpiry(d *state.Draft, excess int64) bool {
	return state.MayFree(d, s.Time.Now().UnixMilli(), excess) && !mutant.On("ended keys fill a group")
}

func (s *Server) putOffForExpiry(g *group, c *route.Call, job *invoke.Job) {
	later := route.NotNow(call.Overloaded, "%q is full until its keys that have ended are removed", g.Group)
	if c.Op == route.Invoke {
		s.Router.Answer(c, later)
	} else {
		s.refuse(g, c, job, function.Outcome{Err: later.Err})
	}
}
