package transport

import (
	"io"
	"net"
	"strconv"
	"sync/atomic"
	"testing"

	"tagalong/internal/member"
	"tagalong/internal/server/pki"
)

// stalled is a connection that has sent its hello from some host.
type stalled struct {
	net.Conn
	host   net.IP
	closed atomic.Bool
}

func (c *stalled) Close() error { c.closed.Store(true); return nil }

func (c *stalled) RemoteAddr() net.Addr { return &net.TCPAddr{IP: c.host} }

func (h *handshakes) stall(host net.IP, shown pass) (_ *stalled, placed bool) {
	c := &stalled{host: host}
	h.begin(c)
	return c, h.hear(c, shown)
}

func manyHosts(i int) net.IP { return net.IPv4(10, 0, byte(i>>8), byte(i)) }
func ownHost(int) net.IP     { return net.IP{127, 0, 0, 1} }

func TestStalledHandshakesKeepNoPeerOut(t *testing.T) {
	for _, host := range []func(int) net.IP{manyHosts, ownHost} {
		a, b := newStation(t, "a"), newStation(t, "b")
		for i := range maxHandshakes {
			b.handshakes.stall(host(i), pass{})
		}
		a.meet(b)
		a.say("b", "hello")
		b.expect("a", "hello")
	}
}

type regional struct{ id pki.Identity }

func (r regional) Identity() pki.Identity { return r.id }
func (regional) Admits(pki.Holder) error  { return nil }

func TestStalledHandshakesKeepNoJoinerOut(t *testing.T) {
	seed := newStation(t, "r", func(cfg *Config) {
		cfg.Credentials = regional{must(authority.NewIdentity(pki.Holder{Name: "r", Kind: member.Regional}))}
		cfg.ServeJoiner = func(c net.Conn) { _, _ = io.Copy(io.Discard, c) }
		cfg.Trust = func() pki.Trust {
			return pki.Trust{Tokens: map[pki.TokenUse]pki.Token{pki.EdgeJoin: {Hash: pki.HashToken("good")}}}
		}
	})
	for i := range maxHandshakes {
		seed.handshakes.stall(manyHosts(i), pass{})
	}
	for _, token := range []string{"", "wrong", "good"} {
		c, _, err := DialSeed(t.Context(), seed.address, authority.Root.Fingerprint(), token)
		if (err == nil) != (token == "good") {
			t.Errorf("the token %q gives %v", token, err)
		} else if err == nil {
			_ = c.Close()
		}
	}
}

func TestACopyOfAPassWinsNoPlace(t *testing.T) {
	var h handshakes
	first, _ := h.stall(ownHost(0), pass{"a", 1})
	for i := range maxHandshakes {
		h.stall(manyHosts(i), pass{"a", 1})
	}
	if _, placed := h.stall(ownHost(0), pass{"a", 2}); !placed || first.closed.Load() {
		t.Error("copies of a peer's pass have taken its place")
	}
}

func TestACrowdOfPeersEndNoneOfEachOthersHandshakes(t *testing.T) {
	var h handshakes
	for i := range maxHandshakes {
		if _, placed := h.stall(ownHost(0), pass{strconv.Itoa(i), 1}); placed != (i < maxHeard) {
			t.Fatalf("peer %d has a place: %v", i, placed)
		}
	}
}
