package transport

import (
	"net"
	"net/netip"
	"slices"
	"sync"
)

const (
	maxHandshakes = 512
	// maxHeard leaves places in which newcomers can show their passes.
	maxHeard = maxHandshakes / 4 * 3
)

// handshakes are the accepted connections that have yet to prove who they are.
type handshakes struct {
	mu     sync.Mutex
	silent []net.Conn        // oldest first
	heard  []handshake       // likewise
	stamps map[string]uint64 // of each holder's last pass
}

type handshake struct {
	tcp net.Conn
	caller
}

// A caller is the holder of a pass, or else a stranger's host.
type caller struct {
	holder string
	host   netip.Addr
}

func (c caller) stranger() bool { return c.holder == "" }

// begin takes the place of the longest silent if need be, or idle connections could keep all peers out.
func (h *handshakes) begin(tcp net.Conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.silent)+len(h.heard) == maxHandshakes {
		_ = h.silent[0].Close()
		h.forget(h.silent[0])
	}
	h.silent = append(h.silent, tcp)
}

// hear follows a connection's hello, and reports whether the handshake may go on.
func (h *handshakes) hear(tcp net.Conn, shown pass) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	from := caller{host: tcp.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()}
	if shown.stamp > h.stamps[shown.holder] { // or it may be a copy
		if h.stamps == nil {
			h.stamps = map[string]uint64{}
		}
		from, h.stamps[shown.holder] = caller{holder: shown.holder}, shown.stamp
	}
	if !slices.Contains(h.silent, tcp) || len(h.heard) == maxHeard && !h.makeRoom(from) {
		return false
	}
	h.forget(tcp)
	h.heard = append(h.heard, handshake{tcp, from})
	return true
}

// makeRoom ends the oldest handshake of the caller that has most, strangers first. Among its like, that must have two more
// than the newcomer, or a crowd of real peers would end each other's for ever.
func (h *handshakes) makeRoom(newcomer caller) bool {
	ofStrangers := newcomer.stranger() || slices.ContainsFunc(h.heard, handshake.stranger)
	held, most := map[caller]int{}, newcomer
	for _, s := range h.heard {
		if s.stranger() != ofStrangers {
			continue
		}
		if held[s.caller]++; held[s.caller] > held[most] {
			most = s.caller
		}
	}
	if newcomer.stranger() == ofStrangers && held[most] <= held[newcomer]+1 {
		return false
	}
	oldest := h.heard[slices.IndexFunc(h.heard, func(s handshake) bool { return s.caller == most })].tcp
	_ = oldest.Close()
	h.forget(oldest)
	return true
}

func (h *handshakes) end(tcp net.Conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.forget(tcp)
}

func (h *handshakes) forget(tcp net.Conn) {
	h.silent = slices.DeleteFunc(h.silent, func(other net.Conn) bool { return other == tcp })
	h.heard = slices.DeleteFunc(h.heard, func(s handshake) bool { return s.tcp == tcp })
}
