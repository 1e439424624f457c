package check

import (
	"maps"
	"slices"
	"strings"

	"tagalong/internal/tools/history"
)

// fragile is the writes that a session has made or read, and that may have been lost with their sheet.
// Others may do without them. That session may not, until it has been told session_lost.
type fragile []*causalWrite

// fragileKept bounds them. Forgetting the oldest can hide a fault, and never invents one.
const fragileKept = 256

func (f *fragile) add(writes []*causalWrite) {
	writes = slices.DeleteFunc(slices.Clone(writes), func(w *causalWrite) bool { return w == nil || w.doubtAt == never })
	slices.SortFunc(writes, latestFirst)
	for _, w := range slices.Backward(writes) {
		if !slices.Contains(*f, w) {
			*f = append((*f)[max(len(*f)+1-fragileKept, 0):], w)
		}
	}
}

func (f fragile) to(k key) fragile {
	return slices.DeleteFunc(slices.Clone(f), func(w *causalWrite) bool { return w.key != k })
}

// require follows a flush, or a saved write of the session, which must not outlast its causes.
func (f fragile) require() {
	for _, w := range f {
		w.required = true
	}
}

// forgetFragile follows session_lost, after which the session may meet the writes that those had replaced.
func (s *session) forgetFragile() {
	s.fragile = nil
	maps.DeleteFunc(s.last, func(_ key, w *causalWrite) bool { return w.doubtAt != never })
}

// savedAt is when a write was first answered `yes`.
func (r *request) savedAt() history.Time {
	at := never
	for _, op := range r.attempts {
		if op.Code == "" && !op.Local {
			at = min(at, op.End)
		}
	}
	return at
}

// doubtFrom gives the time from which a write may have gone with a sheet: one on a disk that was lost, or one that a new era has dropped.
func (c *causalCheck) doubtFrom(r *request) history.Time {
	from, slack := never, 2*c.clockError
	if !r.portable {
		return from
	}
	for _, loss := range c.losses {
		heldThere := func(op *history.Op) bool {
			return mayHaveRun(op) && (!op.Local || op.Node == loss.Node) && op.Start-slack <= loss.End && (op.Local || op.Code != "" || loss.Start-slack <= op.End)
		}
		if slices.ContainsFunc(r.attempts, heldThere) {
			from = min(from, loss.Start-slack)
		}
	}
	function, name, _ := strings.Cut(c.Name, "/")
	for _, era := range c.eras {
		if era.Function == function && (era.Group == "" || era.Group == name) && r.mayBeOnSheet() {
			from = min(from, era.Start-slack)
		}
	}
	return from
}

// explainLoss demands that session_lost follows the loss of a sheet.
func (c *causalCheck) explainLoss(a *attempt) *Finding {
	if c.lossAt == nil {
		c.lossAt = new(never)
		for _, r := range c.all {
			*c.lossAt = min(*c.lossAt, max(c.doubtFrom(r), r.start-2*c.clockError))
		}
	}
	if a.op.End < *c.lossAt {
		return violation(ValidRequest, "a session was told that it had lost a write, though no sheet can have been lost", a.op)
	}
	return nil
}
