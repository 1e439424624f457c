package transport

import (
	"slices"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/server/loop"
	"tagalong/internal/version"
)

// A firewall, a NAT or a wrong address may let a node dial its peers, and let none dial it. It then seems well, but lacks every connection
// that a peer must open, as for a snapshot. So a node whose dial fails asks, by the pair's other connection, to be called back, and says so in its status.
// A node that nobody has dialled asks for that too, so that its fault shows before it matters.
const (
	firstSelfCheck, laterSelfCheck = 3 * time.Second, time.Minute
	// A peer that was only busy soon answers, and a firewall may be mended.
	firstRedial, laterRedial = time.Second, 15 * time.Second
)

// callBack, which no frame's header can be, asks for a connection at the other priority.
var callBack = header{sentAt: -1}

func (l *link) other() *link { return &l.peer.links[priorities-1-l.priority] }

func (n *Network) askToCallBack(by *link) {
	if by.conn != nil && by.conn.version >= version.Fourth && *by.peer.cutTo == 0 && n.hasRoom(by, 0, 0) {
		n.dirty, by.out = append(n.dirty, by), callBack.append(by.out)
		n.unsent[by.priority].Add(headerBytes)
	}
}

// onCallBack dials even if it has such a connection, unless that is new: its peer evidently has none.
func (n *Network) onCallBack(by *conn) {
	if l := by.link.other(); !by.dropped && (l.conn == nil || loop.Now()-l.chosenAt > settleAfter) {
		n.startDial(l)
	}
}

// noteDial follows every dial. A failure counts only if the peer has been up throughout, to judge by the other connection.
func (n *Network) noteDial(l *link, began time.Duration, err error) {
	p, open := l.peer, l.other().conn
	if err == nil || open == nil || open.openedAt > began || p.down {
		p.failedDials = 0
		return
	}
	if l.conn == nil && len(l.out) > 0 {
		n.askToCallBack(l.other())
	}
	if p.failedDials++; p.failedDials == lastingFailures && n.complaints.allow() {
		n.cfg.Log.Warn("a peer that is up can't be dialled, so it is asked to call back", "peer", p.name, "address", p.address, "cause", err)
	}
	if p.redialDue {
		return
	}
	wait := firstRedial
	if p.redialDue = true; p.failedDials >= lastingFailures {
		wait = laterRedial
	}
	n.cfg.Loop.QueueAt(loop.Now()+wait, func() {
		if p.redialDue = false; p.failedDials > 0 {
			n.startDial(l)
		}
	})
}

const lastingFailures = 2

// checkSelf has one peer dial this node, unless some have.
func (n *Network) checkSelf() {
	n.cfg.Loop.QueueAt(loop.Now()+laterSelfCheck, n.checkSelf)
	var by *link
	for c := range n.conns {
		if !c.dialed {
			return
		} else if c.priority == env.Prompt && c.version >= version.Fourth && !c.link.peer.down {
			by = c.link
		}
	}
	if by != nil {
		n.askToCallBack(by)
	}
}

// Undialable lists the peers that are connected, and that this node can't dial.
func (n *Network) Undialable() (names []string) {
	for name, p := range n.peers {
		if p.failedDials >= lastingFailures && !p.down {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
