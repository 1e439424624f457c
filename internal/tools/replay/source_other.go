//go:build !linux

package replay

import "net"

func dialerFor(string, int64) *net.Dialer { return new(net.Dialer) }
