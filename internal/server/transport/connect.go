package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"tagalong/internal/hosts"
)

const connectTimeout = time.Second // TCP's own first retry comes no sooner

var dialer = hosts.Dialer{Dialer: net.Dialer{Timeout: connectTimeout}}

// dialTLS shakes hands at each of a name's addresses until one passes. One name may stand for several nodes.
func dialTLS(ctx context.Context, address string, config *tls.Config) (net.Conn, error) {
	var failures []error
	for tcp, err := range dialer.Connections(ctx, address) {
		if err == nil {
			secure := tls.Client(tcp, config)
			shake, cancel := context.WithTimeout(ctx, handshakeTimeout)
			err = secure.HandshakeContext(shake)
			if cancel(); err == nil {
				return secure, nil
			}
			_ = tcp.Close()
		}
		failures = append(failures, err)
	}
	return nil, errors.Join(failures...)
}
