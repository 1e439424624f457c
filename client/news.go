package client

import (
	"maps"
	"slices"
	"time"
)

// An outage is news to thousands of a Pool's Clients, and few of them have a call under way. Only those are told.
// The others read the link's news when they next act (journal/decisions/outages/telling-clients.md).
const (
	newsKept   = time.Second // longer than any delay that a test plays
	toldAtOnce = 384
)

// publish changes the news. If that is about no node in particular, all the Clients are told.
func (l *link) publish(about string, change func(*news)) {
	l.mu.Lock()
	next := *l.news
	next.serial, next.at = next.serial+1, time.Now()
	change(&next)
	l.news = &next
	recent := l.recentNews()
	for len(recent) > 1 && next.at.Sub(recent[1].at) > newsKept {
		recent = recent[1:]
	}
	l.recent.Store(new(append(slices.Clip(recent), &next)))
	if about != "" && len(l.clients) > 1 {
		l.mu.Unlock()
		go l.spread(&next, about) // answers mustn't wait while thousands of watchers hear it
		return
	}
	clients := slices.Collect(maps.Keys(l.clients))
	l.mu.Unlock()
	for _, c := range clients {
		c.offer(l, &next, about)
	}
}

func (l *link) recentNews() []*news {
	if recent := l.recent.Load(); recent != nil {
		return *recent
	}
	return nil
}

// spread tells the link's Clients that wait for any entry: those with calls at once, and those with watches by degrees.
func (l *link) spread(n *news, about string) {
	callers, watchers := l.pool.waiting()
	told := map[*Client]bool{}
	tell := func(clients []*Client) {
		for _, c := range clients {
			if !told[c] {
				told[c] = true
				c.offer(l, n, about)
			}
		}
	}
	tell(callers)
	for some := range slices.Chunk(watchers, toldAtOnce) {
		tell(some)
		time.Sleep(time.Millisecond)
	}
}

// waiting lists the Client of each attempt that an entry has.
func (p *Pool) waiting() (callers, watchers []*Client) {
	for _, l := range p.allLinks() {
		l.mu.Lock()
		for _, a := range l.pending {
			if a.watching {
				watchers = append(watchers, a.op.client)
			} else {
				callers = append(callers, a.op.client)
			}
		}
		l.mu.Unlock()
	}
	return callers, watchers
}

// offer sends news on its way to the Client, unless it is about a node that is nothing to it.
func (c *Client) offer(l *link, n *news, about string) {
	c.mu.Lock()
	defer c.unlock()
	if c.routeTo(l) != nil && (about == "" || about == n.node || slices.ContainsFunc(c.routes, func(r *route) bool { return r.inUse() && r.node() == about })) {
		c.convey(l, n)
	}
}

func (c *Client) convey(l *link, n *news) {
	c.later(func() { c.travel(l, false, func() { c.learn(l, n) }) })
}

func (c *Client) learn(l *link, n *news) {
	c.mu.Lock()
	defer c.unlock()
	r := c.routeTo(l)
	if r == nil || r.news != nil && r.news.serial >= n.serial {
		return
	}
	renamed, notice := r.node() != n.node, r.connection() != nil && r.connection() == n.connection
	if r.news = n; renamed {
		c.observe()
	}
	if c.unheeded = true; !notice || len(c.calls) > 0 {
		c.steer()
	}
}

// heed acts on the notices that came while the Client was idle. Most players make no call during an outage,
// and all of a cell's would otherwise connect to a third entry at once, and announce their groups at once when it ends.
func (c *Client) heed() {
	if c.catchUp(); c.unheeded {
		c.steer()
	}
}

// missed lists the news of an entry that is later than the Client's, oldest first.
func (r *route) missed() []*news {
	if r.news == nil { // the first is on its way
		return nil
	}
	recent := r.link.recentNews()
	for len(recent) > 0 && recent[0].serial <= r.news.serial {
		recent = recent[1:]
	}
	return recent
}

// catchUp takes in the notices that the Client was not told of, as far as they would have reached it.
func (c *Client) catchUp() {
	for _, r := range c.routes {
		for _, n := range r.missed() {
			if n.connection != nil && n.connection == r.connection() && c.reached(r.link.label(), n.at) {
				r.news, c.unheeded = n, true
			}
		}
	}
}

// awaitNews follows an attempt's arrival at its link. From then on the Client is told, but news may have come since it last looked.
func (c *Client) awaitNews() {
	for _, r := range c.routes {
		if missed := r.missed(); len(missed) > 0 {
			c.convey(r.link, missed[len(missed)-1])
		}
	}
}
