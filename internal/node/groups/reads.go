package groups

import (
	"bytes"

	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// slowRead is a read that runs beside the node. To its client it looks like a silent entry, so more attempts may come.
type slowRead struct {
	attempts []*route.Call
	base     state.Stamp // of the state that it reads
}

// joinRead has a call wait for the run of an earlier attempt at it, and reports whether there is one.
func (s *Server) joinRead(g *group, c *route.Call) bool {
	for _, read := range g.slowReads {
		if read.answers(g, c) {
			read.attempts = append(read.attempts, c)
			s.hold(c, min(c.Patience, call.DefaultTimeout))
			return true
		}
	}
	return false
}

func (r *slowRead) answers(g *group, c *route.Call) bool {
	const maxAttempts = 16
	first := r.attempts[0]
	if c.ID != first.ID || c.Caller != first.Caller || c.Method != first.Method || !bytes.Equal(c.Argument, first.Argument) ||
		c.FunctionVersion > first.FunctionVersion || c.Watch+first.Watch > 0 || len(r.attempts) == maxAttempts {
		return false
	}
	// A caller may use its own ID for many reads, and each must run at a time after it was sent.
	if c.Latest && (c.Entry != first.Entry || c.Number != first.Number) && !mutant.On("reads under one ID share a time") {
		return false
	}
	// An attempt must see the writes that were acknowledged before it was sent.
	return g.Header.Base == r.base || mutant.On("a later read joins an earlier one with its ID")
}
