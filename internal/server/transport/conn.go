package transport

import (
	"context"
	"crypto/tls"
	"time"

	"tagalong/internal/crew"
	"tagalong/internal/eager"
	"tagalong/internal/env"
	"tagalong/internal/server/loop"
	"tagalong/internal/server/pki"
	"tagalong/internal/version"
)

// conn is one authenticated connection.
type conn struct {
	tls      *tls.Conn
	socket   *eager.Conn
	holder   pki.Holder
	priority env.Priority
	version  version.Cluster // the latest that both releases have
	dialed   bool
	openedAt time.Duration
	path     *path // nil unless Conditions slow the network
	reader   reader
	forget   func()      // has the loop stop polling it; nil if a goroutine reads it
	unwatch  func() bool // stops waiting for the network to close

	handed crew.Line[byte] // frames that turns have left for the crew to send

	// Turns own these.
	link    *link
	used    bool
	dropped bool
	lost    int32 // packets, when last counted
	owed    owed
}

func (c *conn) close() {
	c.unwatch()
	if c.socket.Abort(); c.forget != nil {
		c.forget()
	}
}

// serve reads a connection until it ends, or has the loop do so. All the frames that the socket holds share one turn.
func (n *Network) serve(c *conn, adopted func()) {
	c.openedAt, c.path = loop.Now(), n.pathFrom(c)
	c.socket.Open(eager.Options{Unsent: func(bytes int64) { n.unsent[c.priority].Add(bytes) }, Direct: c.priority == env.Prompt, BeforeWait: n.cfg.Loop.Flush})
	c.reader = reader{network: n, conn: c, polled: c.detach()}
	// This can't be left to a turn, as there may be none. A peer would go on sending to a socket that nobody reads.
	c.unwatch = context.AfterFunc(n.ctx, c.socket.Abort)
	n.cfg.Loop.Do(func() {
		n.adopt(c)
		if adopted(); c.reader.polled && !c.dropped {
			c.reader.poll()
		}
	})
	if !c.reader.polled {
		c.reader.read()
		n.cfg.Loop.Flush()
	}
}
