package transport

import (
	"net"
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
	if len(h.heard) == maxHandshakes {
		return false
	}
	if len(h.silent)+len(h.heard) == maxHandshakes {
		_ = h.silent[0].Close()
		h.silent = slices.Delete(h.silent, 0, 1)
	}
	h.silent = append(h.silent, tcp)
	return true
}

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
