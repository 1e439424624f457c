package client

import (
	"slices"
	"time"
)

const (
	// An entry is unusually silent after this many of a Client's usual round trips, within these bounds.
	hedgeAfterTrips           = 3
	soonestHedge, latestHedge = 50 * time.Millisecond, time.Second
	// A call that has waited this long is hedged whatever else its entries answer, and whatever is said of the others.
	overdueAfter = time.Second
	// A new connection can't answer in time, so the last entry that is not out gets this long before one is opened.
	lastEntryGets = 300 * time.Millisecond
	// A large argument is given the time that a modest link takes, since a hedge would only share that link.
	smallArgument, usualByte = 4 << 10, time.Second / (64 << 10)
)

func (c *Client) timeout() time.Duration {
	return min(max(hedgeAfterTrips*c.roundTrip, soonestHedge), latestHedge)
}

// hedge tries another entry if those that have the call have told this Client nothing for unusually long, or it is overdue.
func (op *operation) hedge() {
	c := op.client
	if len(op.open) == 0 || op.request.Once {
		op.wakeIn(c.timeout())
		return
	}
	waited := time.Since(op.open[len(op.open)-1].sent) - time.Duration(max(len(op.request.Argument)-smallArgument, 0))*usualByte
	if waited >= overdueAfter && c.pool.plain && !op.redialled && op.affordsHedge() {
		op.redial()
	} else if next := op.hedgeAt(waited); next != nil {
		if !op.hedged {
			op.hedged = true
			c.budget.spend()
		}
		op.tryAt(next)
	} else {
		op.wakeIn(c.timeout())
	}
}

func (op *operation) hedgeAt(waited time.Duration) *route {
	c, overdue := op.client, waited >= overdueAfter
	var mute []*route
	for _, a := range op.open {
		if r := c.routeTo(a.link); r != nil {
			mute = append(mute, r)
		}
	}
	heard := slices.ContainsFunc(mute, func(r *route) bool { return c.elapsed()-r.heard < c.timeout() })
	if waited < 0 || heard && !overdue || !op.hedged && !op.affordsHedge() || op.entriesAsked() >= maxEntriesAsked {
		return nil
	}
	if len(mute) > 1 { // their whole domain may be out, and then neither can say so
		for _, r := range mute {
			c.suspect(r)
		}
	} else if len(mute) == 1 && waited >= lastEntryGets {
		c.suspectIfLast(mute[0].link)
	}
	next, its := c.pick(op.group, op.failedAt, op.waitsOn)
	if its <= connecting || its == silent && c.allAccused(mute) || overdue && its < unreached {
		return next
	}
	return nil
}

// entriesAsked counts the entries that have the call. After a redial, one may have it twice.
func (op *operation) entriesAsked() (count int) {
	for i, a := range op.open {
		if slices.IndexFunc(op.open, func(other *attempt) bool { return other.link == a.link }) == i {
			count++
		}
	}
	return count
}

// redial sends a plain call once more, on a new connection. Nothing else tells a dead connection from a slow entry.
func (op *operation) redial() {
	c := op.client
	op.redialled = true
	c.budget.spend()
	c.pool.web.doubtConnections()
	next, _ := c.pick(op.group, op.failedAt, op.waitsOn)
	if next == nil {
		next, _ = c.pick(op.group, op.failedAt, nil)
	}
	if next != nil {
		op.tryAt(next)
	} else {
		op.wakeIn(c.timeout())
	}
}

// allAccused reports whether entries are no better than one that is said to be silent. Across a partition each side says so of the other.
func (c *Client) allAccused(routes []*route) bool {
	return !slices.ContainsFunc(routes, func(r *route) bool { return c.condition(r) < silent })
}

// affordsHedge lets a call that has used half its time pass the budget, or it could fail for want of a hedge.
// So it does a write that a later one has overtaken, and must wait for.
func (op *operation) affordsHedge() bool {
	return op.client.budget.affords() || time.Now().After(op.halfway) || op.overtaken()
}
