package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"time"

	"tagalong/internal/server/loop"
	"tagalong/internal/server/pki"
)

// Two processes may run under one name by mistake. The transport doesn't choose between them, but lets each find the other out.

const (
	// rollCallProtocol is a handshake and no more.
	rollCallProtocol = "tagalong-roll/1"
	rollCallTimeout  = 2 * time.Second
	// settleAfter is how long frames may still come on a connection that both of its ends have passed over.
	settleAfter = time.Second
)

var errOwnCall = errors.New("the roll call is this node's own")

// HasNamesakeAt reports whether another process answers at an address under this node's name. Any goroutine may ask.
func (n *Network) HasNamesakeAt(address string) bool {
	ctx, cancel := context.WithTimeout(n.ctx, lookupTimeout+rollCallTimeout)
	defer cancel()
	tcp, err := connect(ctx, address, nil)
	if err != nil {
		return false
	}
	defer func() { _ = tcp.Close() }()
	_ = tcp.SetDeadline(time.Now().Add(rollCallTimeout))
	var answerer pki.Holder
	config := tlsConfig(n.cfg.Credentials.Identity(), []string{rollCallProtocol}, func(holder pki.Holder) error { answerer = holder; return nil })
	config.ServerName = n.nonce // the address may be another way to this very process
	return tls.Client(tcp, config).HandshakeContext(ctx) == nil && answerer.Name == n.cfg.Name && n.cfg.Credentials.Admits(answerer) == nil
}

// reconsider is for a frame that came on a connection other than its link's way out. If that goes on, its sender is a
// namesake, which must get answers too, or it would never learn that it has been replaced.
func (n *Network) reconsider(c *conn) {
	if _, open := n.conns[c]; open && (c.link.conn == nil || loop.Now()-c.link.chosenAt > settleAfter) {
		n.choose(c)
	}
}
