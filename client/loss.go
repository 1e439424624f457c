package client

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/session"
)

// GiveUpWhenBehind lets the player go on in a causal group at once after leaving a cut-off site.
// Its session then goes without the local writes that it made or saw there, and the program is told as for SessionLost.
// Otherwise the group's calls stay with that site, and fail with SessionBehind where it is out of reach.
func (c *Client) GiveUpWhenBehind(function, name string) {
	c.mu.Lock()
	defer c.unlock()
	c.group(call.Group{Function: function, Name: name}).givesUp = true
}

// unsaved reports whether the session has made or seen a write that only a cut-off site may hold.
func (g *group) unsaved() bool { return session.NamesSheet(g.session) }

// leastTimeout leaves an attempt time to be refused, if a write in doubt would stop all others until a cut heals.
func (g *group) leastTimeout() time.Duration {
	if g.unsaved() {
		return grace / 2
	}
	return time.Millisecond
}

// leaveSites follows a change of cell.
func (c *Client) leaveSites() {
	for _, g := range c.groups {
		if g.givesUp && g.site != c.routes[0].link {
			g.leaveSite()
		}
	}
}

// leavesIfBehind gives the session up, if the program allows, once the last attempt of a call has found an entry behind it.
func (op *operation) leavesIfBehind(err *Error) bool {
	g := op.group
	if err.Code != SessionBehind || !g.givesUp || !g.unsaved() || len(op.open) > 0 || op.flushes() {
		return false
	}
	g.leaveSite()
	return true
}

// leaveSite stops waiting for the entry that the group is tied to.
func (g *group) leaveSite() {
	tied := g.tied
	g.tied, g.site = false, nil
	if g.leavings++; g.unsaved() {
		g.goOnWith(session.WithoutSheets(g.session))
		g.giveUps++
	} else if !tied {
		return
	}
	g.renewWatches(nil)
}

// goOnWith takes what is left of the session after a loss.
func (g *group) goOnWith(remains string) {
	if g.unsaved() {
		g.localLosses++
	}
	g.session = remains
	g.losses++
}

// recoverSession reports whether to try again after word that the session names a write which is gone.
// The Client goes on from the given token, and says so once.
func (op *operation) recoverSession(a *attempt, remains string) bool {
	g := op.group
	switch {
	case a.losses != g.losses && a.session != g.session:
		return true
	case op.givenUp: // its successor will be told
		return false
	}
	if g.goOnWith(merge(g.session, a.session, remains)); op.push == nil {
		g.noteFailed()
	}
	return op.push != nil
}

// noteFailed notes that a call fails for the losses so far.
func (g *group) noteFailed() { g.failed, g.told = g.losses, g.losses }

// failsForLoss ends a call if a loss has been taken out of the session, so that no entry would tell it.
// A write that may have run ends after any loss, since it would run again without what it had seen.
func (op *operation) failsForLoss() bool {
	g := op.group
	orphaned := op.losses != g.losses && op.nonce != 0 && op.doubtful()
	if g.failed == g.losses && !orphaned || op.push != nil || op.callOff {
		return false
	}
	if !op.givenUp { // whose successor will be told
		g.noteFailed()
	}
	op.fail(call.Errorf(SessionLost, "a write that this session made or saw is gone"))
	return true
}
