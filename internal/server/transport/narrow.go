package transport

import (
	"context"
	"net"
	"slices"
	"syscall"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/server/loop"
)

// Some paths, such as a tunnel that is set up wrongly, silently drop full-size packets. TCP connects over them, and then sticks at its first
// long write. A TLS handshake has such writes both ways. So one that sticks is raced by another in small segments, which both ends then keep to.
const (
	narrowSegment = 1200 // fits IPv6's least MTU
	stuckAfter    = 300 * time.Millisecond
	// A peer that is only slow may let either win, and a path may be mended. So full size is tried again: soon, and then seldom.
	firstRetry, laterRetry = 2 * time.Second, time.Minute
)

// An attempt is how one dial ended.
type attempt struct {
	conn    *conn
	err     error
	reached bool // TCP connected
	narrow  bool
}

// reach connects to a link's peer, at whichever of a name's addresses has it.
func (n *Network) reach(l *link, address string) (a attempt) {
	for tcp, err := range dialer.Connections(n.ctx, address) {
		if a = (attempt{err: err}); err == nil {
			a = n.reachBy(l, tcp)
		}
		if a.conn != nil {
			break
		}
	}
	return a
}

// reachBy shakes hands on a connection, or on another in small segments if need be.
func (n *Network) reachBy(l *link, tcp net.Conn) attempt {
	address := tcp.RemoteAddr().String()
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	narrow := make(chan *conn, 1)
	race := time.AfterFunc(stuckAfter, func() {
		c := n.reachNarrowly(ctx, l, address)
		if narrow <- c; c != nil {
			time.AfterFunc(stuckAfter, cancel) // a peer that was paused answers both, in any order
		}
	})
	wide, err := n.shake(ctx, tcp, l)
	if cancel(); !race.Stop() {
		if c := <-narrow; c != nil && wide == nil {
			return attempt{conn: c, reached: true, narrow: true}
		} else if c != nil {
			c.socket.Abort()
		}
	}
	return attempt{conn: wide, err: err, reached: true}
}

func (n *Network) reachNarrowly(ctx context.Context, l *link, address string) (c *conn) {
	narrowly := dialer.Dialer
	narrowly.Control = func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) {
			_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, narrowSegment)
		})
	}
	if tcp, err := narrowly.DialContext(ctx, "tcp", address); err == nil {
		c, _ = n.shake(ctx, tcp, l) // the other handshake has the error to tell
	}
	return c
}

// noteWidth follows a dial that has given its link a connection.
func (n *Network) noteWidth(l *link, a attempt) {
	if !a.narrow {
		l.narrowDials = 0
		return
	}
	retry := firstRetry
	if l.narrowDials++; l.narrowDials > 1 {
		retry = laterRetry
	}
	if l.narrowDials == 2 {
		n.cfg.Log.Warn("the path to a peer drops full-size packets, so smaller ones are used", "peer", l.peer.name)
	}
	n.cfg.Loop.QueueAt(loop.Now()+retry, func() {
		if l.conn != a.conn {
			l.narrowDials = 0
		} else if !l.dialing {
			l.dialing = true
			go n.dial(l, l.peer.address, 0)
		}
	})
}

// Narrow lists the peers whose paths drop full-size packets, of those that this node has dialed.
func (n *Network) Narrow() (names []string) {
	for name, p := range n.peers {
		if max(p.links[env.Prompt].narrowDials, p.links[env.Bulk].narrowDials) > 1 {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
