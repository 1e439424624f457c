package placement

import "time"

// Follows reports whether groups go where their callers do.
func (p *Planner) Follows() bool { return p.policy == Follow }

// AllowHandoff reports whether a group may pass to another of its voters now, and if so counts that against the budget.
func (p *Planner) AllowHandoff(t *Tally, now time.Duration) bool {
	if !p.Follows() || t.isPinned(now) || p.Spent(now) {
		return false
	}
	p.CountHandoff(now)
	return true
}

// CountHandoff counts one against the budget.
func (p *Planner) CountHandoff(now time.Duration) { p.budget.spend(0, now) }

// WorthReturning reports whether a group that was taken over has had enough calls since to go back to where it was.
func (t *Tally) WorthReturning(now time.Duration) bool { return t.heatAt(now) >= returnHeat }
