package check

import (
	"slices"

	"tagalong/internal/tools/history"
)

// keptWrite is a `local` write that its group has kept for an operator, with an attempt that was so answered.
type keptWrite struct {
	*request
	op *history.Op
}

// keptSeen is what a session may know of kept writes.
type keptSeen struct {
	kept []*history.Op
	told int // how often it has got session_lost since it was last at a site of theirs
}

func wasKept(op *history.Op) bool { return op.Local && op.Kept }

// findKept demands a cause for each. No simulated cut is long enough to be one.
func (c *causalCheck) findKept() *Finding {
	for _, r := range c.all {
		from := len(c.kept)
		for _, op := range r.attempts {
			if wasKept(op) {
				c.kept = append(c.kept, keptWrite{r, op})
			}
		}
		if runs := c.kept[from:]; len(runs) > 0 && !slices.ContainsFunc(runs, c.mayBeKept) {
			return violation(Durable, "a write was kept for an operator, though its ID was its own, its disk sound, and no other run could refuse it", runs[0].op)
		}
	}
	return nil
}

func (c *causalCheck) mayBeKept(w keptWrite) bool {
	slack := 2 * c.clockError
	for _, loss := range c.losses {
		if loss.Node == w.op.Node && w.op.Start-slack <= loss.End {
			return true
		}
	}
	// Even a write that was sent once may have run at the owner too. Its key needn't be this one's: see local-write-is-refused-later.
	ranBefore := func(op *history.Op) bool { return op.Local && op.Node == w.op.Node && op.Start-slack <= w.op.End }
	maySkip := func(r *request) bool {
		return r != w.request && slices.ContainsFunc(r.attempts, ranBefore)
	}
	return w.rival || (w.verb == spend || w.verb == unmodelled) && slices.ContainsFunc(c.all, maySkip)
}

// meetKept follows an answer. Only its own site shows a write that never commits.
func (c *causalCheck) meetKept(a *attempt) {
	for _, w := range c.kept {
		if a.op.Node != w.op.Node || a.op.End < w.op.Start-2*c.clockError {
			continue
		}
		s := c.sender(a)
		if s.told = 0; !slices.Contains(s.kept, w.op) {
			s.kept = append(s.kept, w.op)
		}
	}
}

// tellsOfKept allows a session one session_lost for each kept write that it may have seen.
func (c *causalCheck) tellsOfKept(a *attempt) bool {
	s := c.sender(a)
	if s != a.session { // a resend, which has an older token
		return len(s.kept) > 0
	}
	allowed := s.told < len(s.kept)
	if allowed && a.alone {
		s.told++
	}
	return allowed
}

// sender is an attempt's session, or that for which a library has sent the write again.
func (c *causalCheck) sender(a *attempt) *session {
	if first := a.attempts[0].Client; a.op.Client == 0 && first != 0 {
		return c.sessions[first]
	}
	return a.session
}
