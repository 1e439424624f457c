package client

import (
	"slices"
	"time"
)

const (
	// An entry is unusually silent after this many of a Client's usual round trips, within these bounds.
	hedgeAfterTrips           = 3
	soonestHedge, latestHedge = 50 * time.Millisecond, time.Second
)

func (c *Client) patience() time.Duration {
	return min(max(hedgeAfterTrips*c.roundTrip, soonestHedge), latestHedge)
}

// hedge tries another entry if those that have the call have told this Client nothing for unusually long.
func (op *operation) hedge() {
	c := op.client
	var mute []*route
	for _, a := range op.open {
		if r := c.routeTo(a.link); r != nil {
			mute = append(mute, r)
		}
	}
	if op.mayHedge() && !slices.ContainsFunc(mute, func(r *route) bool { return c.elapsed()-r.heard < c.patience() }) {
		if len(mute) > 1 { // their whole domain may be out, and then neither can say so
			for _, r := range mute {
				c.suspect(r)
			}
		}
		if next, its := c.pick(op.group, op.failedAt, op.waitsOn); next != nil && (its <= connecting || its == silent && c.allAccused(mute)) {
			if !op.hedged {
				op.hedged = true
				c.budget.spend()
			}
			op.tryAt(next)
			return
		}
	}
	op.wakeIn(c.patience())
}

// allAccused reports whether entries are no better than one that is said to be silent. Across a partition each side says so of the other.
func (c *Client) allAccused(routes []*route) bool {
	return !slices.ContainsFunc(routes, func(r *route) bool { return c.condition(r) < silent })
}

// mayHedge lets a call that has used half its time pass the budget, or it could fail for want of a hedge.
// So it does a write that a later one has overtaken, and must wait for.
func (op *operation) mayHedge() bool {
	afforded := op.hedged || op.client.budget.affords() || time.Now().After(op.halfway) || op.overtaken()
	return afforded && len(op.open) > 0 && len(op.open) < maxOpenAttempts && !op.request.Once
}
