package transport

import (
	"context"
	"fmt"
	"net"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/server/pki"
)

// requestProtocol carries an operator's HTTP request from an edge to a regional. Its client port may be out of the edge's reach, or have no TLS.
const requestProtocol = "tagalong-request/1"

// requestTimeout lets an operator read an answer slowly.
const requestTimeout = time.Minute

// DialRegional opens a connection for a request. Any goroutine may.
func (n *Network) DialRegional(ctx context.Context, name, address string) (net.Conn, error) {
	if n.switchboard.IsCut(n.cfg.Name, name) || n.switchboard.IsCut(name, n.cfg.Name) {
		return nil, fmt.Errorf("the link to %s is cut", name)
	}
	return dialTLS(ctx, address, dialConfig(n.cfg.Credentials.Identity(), []string{requestProtocol}, func(holder pki.Holder) error {
		if holder.Name != name || holder.Kind != member.Regional {
			return fmt.Errorf("the node at that address is the %s %q", holder.Kind, holder.Name)
		}
		return n.cfg.Credentials.Admits(holder)
	}))
}

// acceptedProtocols are those for which a peer shows its certificate.
func (n *Network) acceptedProtocols(peers []string) []string {
	if n.cfg.ServeRequest == nil {
		return peers
	}
	return append(peers[:len(peers):len(peers)], requestProtocol, salvageProtocol)
}

func (n *Network) serveRequest(c *conn) {
	_ = c.socket.SetTimeout(requestTimeout)       // it fails only if the socket is closed
	n.cfg.ServeRequest(struct{ net.Conn }{c.tls}) // or net/http would take the protocol for one of its own
}
