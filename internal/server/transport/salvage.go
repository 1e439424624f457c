package transport

import (
	"context"
	"crypto/tls"
	"net"
)

// salvageProtocol carries one request of a member that needn't be the holder of its name. It disturbs no link.
const salvageProtocol = "tagalong-salvage/1"

// DialWithSalvage connects to the ServeSalvage of whichever regional is at an address.
func DialWithSalvage(ctx context.Context, address string, credentials Credentials) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout+handshakeTimeout)
	defer cancel()
	tcp, err := connect(ctx, address, nil)
	if err != nil {
		return nil, err
	}
	secure := tls.Client(tcp, dialConfig(credentials.Identity(), []string{salvageProtocol}, credentials.Admits))
	if err := secure.HandshakeContext(ctx); err != nil {
		_ = tcp.Close()
		return nil, err
	}
	return secure, nil
}
