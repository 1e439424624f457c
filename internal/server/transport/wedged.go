package transport

import (
	"slices"
	"time"

	"tagalong/internal/server/loop"
)

// A proxy may go on acknowledging a connection of which it passes nothing on, and TCP then never ends it.
// So a peer that stays out of reach is dialled anew, less and less often. The old connection stays, since it may only be slow.
const firstDoubt, longestDoubt = 3 * time.Second, 5 * time.Minute

// mostOpen bounds a link's connections, or a regional that is far behind would collect a dozen from each edge, and run out of files.
// The last two dials may have crossed, and an earlier one may be in use.
const mostOpen = 3

// dropExcess ends the oldest that isn't the link's way out.
func (n *Network) dropExcess(l *link) {
	if len(l.open) > mostOpen {
		n.drop(l.open[slices.IndexFunc(l.open, func(c *conn) bool { return c != l.conn })])
	}
}

// Health takes the node's verdict on a peer.
func (n *Network) Health(name string, up bool) {
	if p := n.peers[name]; p != nil && p.down == up {
		p.down, p.downAt = !up, loop.Now()
	}
}

// doubts reports whether a link's connection has been tried for long enough.
func (l *link) doubts() bool {
	if !l.peer.down {
		return false
	}
	since := max(l.peer.downAt, l.chosenAt, l.redialAt)
	return loop.Now()-since > min(max(firstDoubt, since-l.peer.downAt), longestDoubt)
}
