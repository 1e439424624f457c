package client

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

const (
	// suspectFor is how long an entry is avoided after it stayed silent on a call, or could not serve it.
	suspectFor = 5 * time.Second
	// An entry that has been out so long is replaced at the next reminder, which spreads a cell over a minute.
	longOutage = 40 * time.Second
)

// A route is what one Client knows of one entry.
type route struct {
	address
	link    *link // nil unless attached
	news    *news // nil until the first arrives
	lot     uint8 // from 0 to 99: the entry diverts the lowest first
	lookout bool  // it is attached, but only to hear of the first two
	leaving bool  // no longer listed, and kept only while needed
	// It is suspect only for its silence as the last entry, which any answer ends.
	onlySilent bool
	// On the Pool's monotonic clock:
	heard, suspectUntil time.Duration
	outSince            time.Duration // zero unless it is out
	served              time.Time     // when it last served a group that is not causal
}

// A condition says how fit an entry is for calls, best first.
type condition int

const (
	fit        condition = 0
	diverting  condition = 3 // is slow, and would have this Client use another
	connecting condition = 6
	cutOff     condition = 8 // still serves causal groups
	silent     condition = 12
	unreached  condition = 16
)

func (c *Client) elapsed() time.Duration { return time.Since(c.pool.web.clock.start) }

func (r *route) inUse() bool { return r.link != nil && !r.lookout }

func (r *route) node() string {
	if r.news != nil {
		return r.news.node
	}
	return r.name
}

func (r *route) connection() *connection {
	if r.news == nil {
		return nil
	}
	return r.news.connection
}

func (r *route) reports(node string) bool {
	return r.news != nil && !r.news.silent[node].IsZero()
}

// accuses reports whether an entry's word that another is silent counts. To one that is cut off, everyone is silent.
// One that has gone out since can't take its word back, so that ends when the other says that it has returned.
// Of two that accuse each other, as across a partition, the one that has since served a call last is believed,
// even if the other has returned: it may only have heard a neighbour that is cut off with it.
func (r *route) accuses(other *route) bool {
	if !r.reports(other.node()) || r.reports(r.node()) {
		return false
	}
	since := r.news.silent[other.node()]
	mutual := other.reports(r.node())
	if mutual && other.served.After(since) && other.served.After(r.served) {
		return false
	}
	return other.news == nil || other.news.back.Before(since) || mutual && r.served.After(other.news.back)
}

func (c *Client) noteServed(r *route, now time.Time) {
	r.served = now
	if r != c.home && c.home != nil && c.condition(r) < c.condition(c.home) {
		c.unheeded = true
	}
}

func (c *Client) condition(r *route) condition {
	switch {
	case !r.inUse() || r.news != nil && r.news.failure != nil:
		return unreached
	case r.reports(r.node()):
		return cutOff
	case slices.ContainsFunc(c.routes, func(witness *route) bool { return witness.accuses(r) && c.believes(witness) }):
		return silent
	case r.connection() == nil && !c.pool.plain && r != c.home && c.home != nil:
		return connecting
	case r.news != nil && (r.lot < r.news.diverted.Guests || r == c.routes[0] && r.lot < r.news.diverted.Own):
		return diverting
	}
	return fit
}

func (c *Client) conditionOf(l *link) condition {
	if r := c.routeTo(l); r != nil {
		return c.condition(r)
	}
	return fit
}

// hasStandby reports whether an entry besides this one is connected, or may soon be.
func (c *Client) hasStandby(r *route) bool {
	return !c.pool.plain && slices.ContainsFunc(c.routes, func(other *route) bool { return other != r && c.condition(other) != unreached })
}

// SetEntries moves the Client to another cell. It goes on using its last entry until the new one is connected.
func (c *Client) SetEntries(entries ...Entry) { c.setEntries(entries, true) }

func (c *Client) setEntries(entries []Entry, chosen bool) {
	c.mu.Lock()
	defer c.unlock()
	if c.closed {
		return
	}
	if c.finder != nil {
		c.finder.overruled = chosen
	}
	old := c.routes
	moved := len(old) > 0 && len(entries) > 0 && old[0].url != strings.TrimSuffix(entries[0].URL, "/")
	c.travelled = c.travelled || moved
	c.routes = make([]*route, 0, len(entries)+1)
	for _, e := range entries {
		at := address{e.Name, strings.TrimSuffix(e.URL, "/")}
		same := func(r *route) bool { return r.url == at.url }
		if i := slices.IndexFunc(old, same); i >= 0 {
			old[i].leaving = false
			c.routes = append(c.routes, old[i])
			old = slices.Delete(old, i, i+1)
		} else if !slices.ContainsFunc(c.routes, same) {
			c.routes = append(c.routes, &route{address: at, lot: rand.N[uint8](100)})
		}
	}
	for _, r := range old {
		if r.leaving = true; c.needs(r) {
			c.routes = append(c.routes, r)
		} else {
			c.detach(r)
		}
	}
	if c.steer(); moved {
		c.leaveSites()
	}
}

// Entry names the entry that calls go to now.
func (c *Client) Entry() string {
	c.mu.Lock()
	defer c.unlock()
	if c.heed(); c.home == nil {
		return ""
	}
	return cmp.Or(c.home.node(), c.home.url)
}

// needs reports whether an entry must be held even if it is no longer near: it is home, or it alone has what the Client has seen of a group.
func (c *Client) needs(r *route) bool {
	for _, g := range c.groups {
		if g.tied && g.site == r.link && r.link != nil && c.elapsed()-g.used < recentUse {
			return true
		}
	}
	return r == c.home
}

func (c *Client) detach(r *route) {
	if r.link != nil {
		r.link.detach(c)
		r.link, r.news, r.lookout = nil, nil, false
	}
}

// steer follows any change in what the Client knows: it settles which entries to hold and which is home, and moves calls off those that are out.
func (c *Client) steer() {
	c.catchUp()
	c.unheeded = false
	c.attachEnough()
	before := c.home
	var best *route
	for _, r := range c.routes {
		// While a better entry connects, a working home is kept: a stop at the standby would draw groups there for nothing.
		if best != nil && c.condition(best) == connecting && c.condition(before) == fit {
			best = before
			break
		}
		if best == nil || c.condition(r) < c.condition(best) {
			best = r
		}
	}
	c.home = best
	c.renewNames()
	// An entry that is kept only while a better one connects is no place to announce.
	if best != nil && !best.leaving && c.condition(c.routes[0]) != connecting && (best != before || c.travelled) {
		c.approach(true)
		c.travelled = false
	}
	c.routes = slices.DeleteFunc(c.routes, func(r *route) bool {
		if r.leaving && !c.needs(r) {
			c.detach(r)
			return true
		}
		return false
	})
	for _, op := range slices.SortedFunc(slices.Values(c.calls), bySerial) {
		op.reconsider()
	}
	c.searchIfLost()
}

// attachEnough holds links to the entry, the standby and a lookout, and uses each later entry while none before it will do.
// One that is out is not replaced until that has lasted, or a whole cell would open connections as its calls move.
// But a new Client needs a second node for the time.
func (c *Client) attachEnough() {
	now, held, usable, willDo, attached := c.elapsed(), 0, 0, false, false
	for i, r := range c.routes {
		lookout := (held >= 2 && willDo || usable >= 3) && !c.needs(r)
		if lookout && (i != lookoutPlace || r.leaving || c.pool.plain) {
			c.detach(r)
			continue
		}
		if r.link == nil || r.lookout != lookout {
			r.link, r.lookout, r.outSince, attached = c.pool.attach(c, &r.address, lookout), lookout, 0, true
		}
		if lookout {
			continue
		}
		if state := c.condition(r); state <= connecting {
			usable, r.outSince = usable+1, 0
			willDo = willDo || state != diverting && now >= r.suspectUntil
		} else if r.outSince == 0 {
			r.outSince = now
		}
		if r.outSince == 0 || now-r.outSince < longOutage && c.pool.web.clock.witnessed.Load() {
			held++
		}
	}
	if attached {
		c.observe()
	}
}

// suspectIfLast brings in another entry if a silent one is the last that is not known to be out, since none could say that it is.
func (c *Client) suspectIfLast(l *link) {
	if r := c.routeTo(l); r != nil && !slices.ContainsFunc(c.routes, func(other *route) bool { return other != r && c.condition(other) <= connecting }) {
		only := r.onlySilent || c.elapsed() >= r.suspectUntil
		c.suspect(r)
		r.onlySilent = only
	}
}

// observe asks each entry to report on the others.
func (c *Client) observe() {
	var nodes []string
	for _, r := range c.routes {
		if r.inUse() {
			nodes = append(nodes, r.node())
		}
	}
	for _, r := range c.routes {
		if l := r.link; l != nil && !c.pool.plain {
			c.transmit(l, func() { c.offer(l, l.observe(nodes), "") })
		}
	}
}

func (c *Client) routeTo(l *link) *route {
	if i := slices.IndexFunc(c.routes, func(r *route) bool { return r.link == l }); i >= 0 && l != nil {
		return c.routes[i]
	}
	return nil
}

// pick chooses the entry for a group's next attempt, or nil if it must skip them all. FailedAt and skip may be nil.
func (c *Client) pick(g *group, failedAt *link, skip func(*link) bool) (best *route, its condition) {
	const away, justFailed, suspect, avoided = 1, 2, 4, 32
	now, lowest := c.elapsed(), condition(0)
	for _, r := range c.routes {
		if !r.inUse() || skip != nil && skip(r.link) {
			continue
		}
		state := c.condition(r)
		cost := state
		avoid := state == unreached || g.detour.avoids(r.link, now)
		if r.link == g.site && g.tied && (state <= cutOff || g.insists && !avoid) {
			cost = -away // it alone holds what this client has seen
		} else {
			if r != c.home {
				cost += away
			}
			if avoid {
				cost += avoided
			}
		}
		if r.link == failedAt {
			cost += justFailed
		}
		if now < r.suspectUntil {
			cost += suspect
		}
		if best == nil || cost < lowest {
			best, its, lowest = r, state, cost
		}
	}
	return best, its
}
