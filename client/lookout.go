package client

import (
	"slices"
	"time"

	"tagalong/internal/api/record"
)

// The entry and the standby share a domain. So the third entry, which is in another, is held as a lookout: it gets no calls,
// and its word counts only against both of them. No call waits for a lookout's connection, and a full node closes those first,
// so it is dialled at leisure, and more so each time.
const (
	lookoutPlace                    = 2
	firstLookoutDial, latestLookout = 4 * time.Second, 5 * time.Minute
)

// believes reports whether an entry's word on others counts.
func (c *Client) believes(witness *route) bool {
	return !witness.lookout || !slices.ContainsFunc(c.routes[:min(len(c.routes), lookoutPlace)], func(r *route) bool { return !witness.reports(r.node()) })
}

// hold notes how a Client uses the link.
func (l *link) hold(c *Client, lookout bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.forget(c)
	if l.clients[c] = lookout; !lookout {
		l.users++
		select {
		case l.used <- struct{}{}:
		default:
		}
	}
	l.declare()
}

// forget needs the link's lock.
func (l *link) forget(c *Client) {
	if lookout, held := l.clients[c]; held && !lookout {
		l.users--
	}
	delete(l.clients, c)
}

// isLookout needs the link's lock.
func (l *link) isLookout() bool { return l.users == 0 }

// declare tells the entry of any change. It needs the link's lock.
func (l *link) declare() {
	if c := l.news.connection; c != nil && len(l.clients) > 0 && c.lookout != l.isLookout() {
		c.lookout = !c.lookout
		l.queue(&record.Record{Type: record.Lookout, IsLookout: c.lookout})
	}
}

// waitAsLookout puts off a lookout's dial until it is due or needed, and reports whether it has. Meanwhile the link is as if new.
func (l *link) waitAsLookout(dials int) bool {
	l.mu.Lock()
	lookout, failed := l.isLookout(), l.news.failure != nil
	select {
	case <-l.used:
	default:
	}
	l.mu.Unlock()
	if !lookout {
		return false
	}
	if failed {
		l.publish("", func(n *news) { n.failure = nil })
	}
	select {
	case <-l.alive.Done():
	case <-l.used:
	case <-time.After(backoff(dials, firstLookoutDial, latestLookout)):
	}
	return true
}
