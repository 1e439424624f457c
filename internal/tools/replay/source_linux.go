package replay

import (
	"net"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// dialerFor spreads connections on this machine over several source addresses. One has 28,000 ports for a node,
// and once half of them are taken or lately used, the kernel spends milliseconds on finding each next one.
func dialerFor(address string, serial int64) *net.Dialer {
	if !strings.HasPrefix(address, "127.") {
		return new(net.Dialer)
	}
	return &net.Dialer{
		LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(1+serial%64))},
		Control: func(_, _ string, raw syscall.RawConn) error {
			return raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
		},
	}
}
