package transport

import (
	"context"
	"errors"
	"slices"
	"time"

	"tagalong/internal/hosts"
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

var (
	errOwnCall     = errors.New("the roll call is this node's own")
	errAnotherName = errors.New("the node at that address has another name")
)

// HasNamesakeAt reports whether another process answers at an address under this node's name. Any goroutine may ask.
func (n *Network) HasNamesakeAt(address string) bool {
	config := tlsConfig(n.cfg.Credentials.Identity(), []string{rollCallProtocol}, func(holder pki.Holder) error {
		if holder.Name != n.cfg.Name {
			return errAnotherName
		}
		return n.cfg.Credentials.Admits(holder)
	})
	config.ServerName = n.nonce // the address may be another way to this very process
	addresses, _ := hosts.Addresses(n.ctx, address)
	return slices.ContainsFunc(addresses, func(address string) bool {
		ctx, cancel := context.WithTimeout(n.ctx, rollCallTimeout)
		defer cancel()
		conn, err := dialTLS(ctx, address, config)
		if err == nil {
			_ = conn.Close()
		}
		return err == nil
	})
}

// reconsider is for a frame that came on a connection other than its link's way out. If that goes on, its sender is a
// namesake, which must get answers too, or it would never learn that it has been replaced.
func (n *Network) reconsider(c *conn) {
	if _, open := n.conns[c]; open && (c.link.conn == nil || loop.Now()-c.link.chosenAt > settleAfter) {
		n.choose(c)
	}
}
