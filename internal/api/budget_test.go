package api

import (
	"errors"
	"net"
	"strconv"
	"testing"

	"tagalong/internal/eager"
	"tagalong/internal/knownbug"
)

func TestNoCrowdOfPlayersFillsTheRoomForCalls(t *testing.T) {
	b := budget{limit: 24 << 20} // as at 256 MiB
	calls := func(name string) stakeholder { return stakeholder{payer: payer{role: player, name: name}} }
	for size := 1 << 20; size >= socketCallBytes; size /= 2 {
		for i := range 200 {
			for b.take(calls(strconv.Itoa(i)), size) {
			}
		}
	}
	knownbug.Shows(t, "crowd-of-players-fills-room-for-calls", func() error {
		if !b.take(calls("modest"), httpCallBytes) {
			return errors.New("a player that holds nothing is refused")
		}
		return nil
	})
}

func TestOnlyAPlayerThatHoldsMuchIsEvicted(t *testing.T) {
	for each, evicts := range map[int]bool{9 * socketCallBytes: false, 100 * socketCallBytes: false, 1 << 20: true} {
		b := budget{limit: 16 << 20}
		watcher := func(i int) stakeholder {
			return stakeholder{payer{role: player, name: strconv.Itoa(i)}, &clientConn{tcp: loopback(t)}}
		}
		served := watcher(1)
		b.add(served, each)
		b.stakes[served] = stake{bytes: each} // since long ago
		b.used.Store(b.limit)                 // by its like
		if b.take(watcher(2), socketCallBytes) != evicts || b.stakes[served].evicted != evicts {
			t.Errorf("of a holder of %d bytes, %d were evicted", each, b.evicted)
		}
	}
}

func loopback(t *testing.T) *eager.Conn {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = port.Close() })
	tcp, err := net.Dial("tcp", port.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	conn, err := eager.New(tcp.(*net.TCPConn), transferTime)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(conn.Abort)
	return conn
}
