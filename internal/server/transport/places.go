package transport

import (
	"net"
	"net/netip"
	"slices"
	"sync"
)

const maxHandshakes = 512

// handshakes are the accepted connections that have yet to show who they are.
type handshakes struct {
	mu            sync.Mutex
	silent, heard []net.Conn // oldest first
}

// begin reports whether there is a place. The longest silent gives up its own, or idle connections could keep all peers out.
func (h *handshakes) begin(tcp net.Conn) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.heard) == maxHandshakes && !h.takeFromCrowd(hostOf(tcp)) {
		return false
	}
	if len(h.silent)+len(h.heard) == maxHandshakes {
		_ = h.silent[0].Close()
		h.silent = slices.Delete(h.silent, 0, 1)
	}
	h.silent = append(h.silent, tcp)
	return true
}

// takeFromCrowd ends the oldest handshake of the host that has most, unless the newcomer's would then have more.
// So a host that stalls after its hellos keeps no other out, and a crowd of real peers don't end each other's for ever.
func (h *handshakes) takeFromCrowd(newcomer netip.Addr) bool {
	held, most := map[netip.Addr]int{}, newcomer
	for _, tcp := range h.heard {
		host := hostOf(tcp)
		if held[host]++; held[host] > held[most] {
			most = host
		}
	}
	if held[most] <= held[newcomer]+1 {
		return false
	}
	oldest := h.heard[slices.IndexFunc(h.heard, func(tcp net.Conn) bool { return hostOf(tcp) == most })]
	_ = oldest.Close()
	return remove(&h.heard, oldest)
}

func hostOf(tcp net.Conn) netip.Addr { return tcp.RemoteAddr().(*net.TCPAddr).AddrPort().Addr() }

// hear follows a connection's hello.
func (h *handshakes) hear(tcp net.Conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if remove(&h.silent, tcp) {
		h.heard = append(h.heard, tcp)
	}
}

func (h *handshakes) end(tcp net.Conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	_ = remove(&h.silent, tcp) || remove(&h.heard, tcp)
}

func remove(from *[]net.Conn, tcp net.Conn) bool {
	at := slices.Index(*from, tcp)
	if at >= 0 {
		*from = slices.Delete(*from, at, at+1)
	}
	return at >= 0
}
