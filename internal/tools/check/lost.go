package check

import (
	"math"
	"slices"

	"tagalong/internal/tools/history"
)

// fragile is the writes that a session has made or read, and that a lost disk may have taken.
// Others may do without them. That session may not, until it has been told session_lost.
type fragile []*causalWrite

// fragileKept bounds them. Forgetting the oldest can hide a fault, and never invents one.
const fragileKept = 256

func (f *fragile) add(writes []*causalWrite) {
	writes = slices.DeleteFunc(slices.Clone(writes), func(w *causalWrite) bool { return w == nil || w.doubtAt == never || w.doubtAt == math.MinInt64 })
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

// require follows a saved write of the session, which must not outlast its causes.
func (f fragile) require() {
	for _, w := range f {
		w.required = true
	}
}

func (f fragile) totals() (sum totals) {
	for _, w := range f {
		sum = sum.plus(w.n)
	}
	return sum
}

// explainLoss demands that session_lost follows the loss of a disk that may have held a write alone, or the sight of a write that was kept.
func (c *causalCheck) explainLoss(a *attempt) *Finding {
	if c.lossAt == nil {
		c.lossAt = new(c.firstLoss())
	}
	if a.op.End < *c.lossAt && !c.tellsOfKept(a) {
		return violation(ValidRequest, "a session was told that it had lost a write, though no disk had taken one with it", a.op)
	}
	return nil
}

func (c *causalCheck) firstLoss() history.Time {
	first, slack := never, 2*c.clockError
	for _, loss := range c.losses {
		exposed := func(op *history.Op) bool {
			unsaved := op.Local && op.Node == loss.Node || !op.Local && (op.Code != "" || loss.Start-slack <= op.End)
			return mayHaveRun(op) && unsaved && op.Start-slack <= loss.End
		}
		if slices.ContainsFunc(c.all, func(r *request) bool {
			return (r.writes() || r.verb == unmodelled) && slices.ContainsFunc(r.attempts, exposed)
		}) {
			first = min(first, loss.Start-slack)
		}
	}
	return first
}
