package transport

import (
	"crypto/tls"
	"net"
	"strings"
	"testing"
)

// connected gives both ends of a new connection.
func connected(t *testing.T) (theirs, ours net.Conn) {
	port := must(net.Listen("tcp", "127.0.0.1:0"))
	theirs = must(net.Dial("tcp", port.Addr().String()))
	ours = must(port.Accept())
	t.Cleanup(func() { _, _, _ = port.Close(), theirs.Close(), ours.Close() })
	return theirs, ours
}

func TestAStrangersHandshakeIsKeptShort(t *testing.T) {
	b := newStation(t, "b")
	theirs, ours := connected(t)
	go func() {
		for range 3 { // of the four records of one hello
			_, _ = theirs.Write(append([]byte{22, 3, 3, 64, 0, 1, 0, 255, 0}, make([]byte, 16<<10-4)...))
		}
		_ = theirs.Close()
	}()
	b.handshakes.begin(ours)
	if _, err := b.shake(t.Context(), ours, nil); err == nil || !strings.Contains(err.Error(), "sent too much") {
		t.Errorf("the handshake ends with %v", err)
	}
}

func TestAStrangerThatTakesSessionTicketsIsLetIn(t *testing.T) {
	b := newStation(t, "b")
	theirs, ours := connected(t)
	config := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{rollCallProtocol}, ClientSessionCache: tls.NewLRUClientSessionCache(1)}
	go func() { _ = tls.Client(theirs, config).Handshake() }()
	b.handshakes.begin(ours)
	if _, err := b.shake(t.Context(), ours, nil); err != nil {
		t.Error(err)
	}
}
