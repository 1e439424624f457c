package transport

import (
	"context"
	"net"
)

// salvageProtocol carries one request of a member that needn't be the holder of its name. It disturbs no link.
const salvageProtocol = "tagalong-salvage/1"

// DialWithSalvage connects to the ServeSalvage of whichever regional is at an address.
func DialWithSalvage(ctx context.Context, address string, credentials Credentials) (net.Conn, error) {
	return dialTLS(ctx, address, dialConfig(credentials.Identity(), []string{salvageProtocol}, credentials.Admits))
}
