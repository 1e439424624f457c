package client

import (
	"slices"
	"time"
)

const detourLasts = time.Minute

// A detour holds the last three entries that could not serve a group, since one last did. After two such failures the group's
// calls and watches prefer any other entry, whatever is said of it: across a partition, each side calls the other silent.
type detour struct {
	failed [maxEntriesAsked]*link
	at     time.Duration // of the last failure, on the Pool's monotonic clock
}

func (d *detour) avoids(l *link, now time.Duration) bool {
	return d.failed[1] != nil && now-d.at < detourLasts && slices.Contains(d.failed[:], l)
}

func (d *detour) note(failed *link, now time.Duration) {
	if now-d.at >= detourLasts {
		*d = detour{}
	}
	*d = detour{[...]*link{failed, d.failed[0], d.failed[1]}, now}
}

// unserved reports whether an error may mean that the entry is cut off, perhaps together with its neighbours.
func (c *Client) unserved(err *Error) bool {
	return err != nil && (err.Code == NoQuorum || err.Code == Timeout || err.Code == Stale || err.Code == Unavailable && c.pool.plain)
}

// blame notes that an attempt's entry has failed it, or has kept it waiting to the end.
func (c *Client) blame(a *attempt) {
	if r := c.routeTo(a.link); r != nil && !a.blamed && !a.op.flushes() {
		a.blamed = true
		a.op.group.detour.note(a.link, c.elapsed())
		c.suspect(r)
	}
}

// openDetour sees that a further entry is attached for a group that avoids its usual ones.
func (c *Client) openDetour(g *group) {
	for _, l := range g.detour.failed[:2] {
		if r := c.routeTo(l); r != nil && g.detour.avoids(l, c.elapsed()) {
			c.suspect(r)
		}
	}
}

func (c *Client) suspect(r *route) {
	r.suspectUntil, r.onlySilent = c.elapsed()+suspectFor, false
	c.attachEnough()
}

// judge learns about an entry from an answer. A cut-off entry still serves causal groups, so those answers don't clear it.
func (c *Client) judge(a *attempt, reply *Reply, overSocket bool, now time.Time) {
	switch r := c.routeTo(a.link); {
	case r == nil, a.op.flushes():
	case c.unserved(reply.Err):
		c.blame(a)
	case reply.Err != nil && reply.Err.Code == SessionBehind: // the entry may be sound, but another has what this session needs
		a.op.group.detour.note(a.link, c.elapsed())
		r.heard = c.elapsed()
	case overSocket || c.pool.plain:
		r.heard, a.op.group.detour = c.elapsed(), detour{}
		if reply.Err == nil && (reply.Level != Causal || r.onlySilent) {
			r.suspectUntil = 0
		}
		if reply.Err == nil && reply.Level != Causal {
			c.noteServed(r, now)
		}
		if reply.Err == nil && !a.watching && reply.Saved != SavedLocal {
			c.roundTrip += (min(now.Sub(a.sent), 2*c.timeout()) - c.roundTrip) / 4
		}
	}
}
