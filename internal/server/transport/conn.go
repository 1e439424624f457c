package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"time"

	"tagalong/internal/crew"
	"tagalong/internal/eager"
	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/server/loop"
	"tagalong/internal/server/pki"
)

// frameOverheadBytes is about what a waiting frame costs beyond its bytes.
const frameOverheadBytes = 128

// conn is one authenticated connection.
type conn struct {
	tls      *tls.Conn
	socket   *eager.Conn
	holder   pki.Holder
	lane     env.Lane
	dialed   bool
	openedAt time.Duration
	path     *path         // nil unless Conditions slow the network
	polled   *polledReader // nil if a goroutine reads it
	unwatch  func() bool   // stops waiting for the network to close

	handed crew.Line[byte] // frames that turns have left for the crew to send

	// Turns own these.
	link    *link
	used    bool
	dropped bool
	lost    int32 // packets, when last counted
}

func (c *conn) close() {
	c.unwatch()
	c.socket.Abort()
}

// abort ends a connection from outside its reader.
func (c *conn) abort() {
	c.socket.Abort()
	c.polled.end()
}

// serve reads a connection until it ends, or has the loop do so. All the frames that the socket holds share one turn.
func (n *Network) serve(c *conn, adopted func()) {
	c.openedAt, c.path = loop.Now(), n.pathFrom(c)
	c.socket.Open(eager.Options{Unsent: func(bytes int64) { n.unsent[c.lane].Add(bytes) }, Direct: c.lane == env.Prompt, BeforeWait: n.cfg.Loop.Flush})
	if c.detach() {
		c.polled = &polledReader{}
	}
	// This can't be left to a turn, as there may be none. A peer would go on sending to a socket that nobody reads.
	c.unwatch = context.AfterFunc(n.ctx, c.abort)
	n.cfg.Loop.Do(func() {
		n.adopt(c)
		if adopted(); c.polled != nil {
			n.poll(c)
		}
	})
	if c.polled == nil {
		n.read(c)
		n.cfg.Loop.Flush()
	}
}

// read leaves the turn that hears of its end to its caller.
func (n *Network) read(c *conn) {
	err := n.readFrames(c)
	c.close()
	refused := isRefusal(err) // TLS tells a dialer only now that its certificate was refused
	if refused && n.complaints.allow() {
		n.cfg.Log.Warn("a peer ended its connection", "peer", c.holder.Name, "cause", err)
	}
	n.cfg.Loop.Queue(func() {
		if refused {
			c.link.redialAt, n.refused = loop.Now()+redialAfterNo, true
		}
		delete(n.conns, c)
		if c.link.conn == c {
			c.link.conn = nil
		}
	})
}

func (n *Network) readFrames(c *conn) error {
	reader := bufio.NewReaderSize(c.tls, 2048)
	inbox := n.inbox[c.lane]
	for {
		h, err := readHeader(reader)
		if err != nil {
			return err
		}
		release, ok := n.reserve(c, h.length)
		if !ok {
			if _, err := reader.Discard(h.length); err != nil {
				return err
			}
			continue
		}
		weight := min(int64(h.length+frameOverheadBytes), n.cfg.QueueBytes)
		frame := make([]byte, h.length)
		if _, err := io.ReadFull(reader, frame); err != nil {
			return err
		}
		// Room is taken only for a whole frame, or a peer that stopped in mid-frame would hold it against all others.
		// A reader that the loop runs can't wait for room. Its frame goes without, and it reads no more until that is delivered.
		switch {
		case inbox.TryAcquire(weight):
		case c.polled != nil:
			weight = 0
		default:
			n.cfg.Loop.Flush()
			if err := inbox.Acquire(n.ctx, weight); err != nil {
				return err
			}
		}
		deliver := func() {
			release()
			if inbox.Release(weight); weight == 0 {
				n.cfg.Loop.Queue(c.polled.proceed)
			}
			if from := c.link.peer; *from.cutFrom == 0 && !c.dropped {
				if c.used = true; c.link.conn != c {
					n.reconsider(c)
				}
				from.received.Add(uint64(headerBytes + len(frame)))
				from.regional = c.holder.Kind == member.Regional
				n.cfg.Receive(from.name, frame)
			}
		}
		if c.path == nil {
			n.cfg.Loop.Queue(deliver)
		} else if at, arrives := c.path.arrival(h); arrives {
			n.cfg.Loop.ArriveAt(at, deliver)
		} else {
			inbox.Release(weight)
			release()
			continue
		}
		if weight == 0 && !c.polled.pause() {
			return net.ErrClosed
		}
	}
}
