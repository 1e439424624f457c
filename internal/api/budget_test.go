package api

import (
	"errors"
	"net"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/eager"
	"tagalong/internal/knownbug"
)

func callsOf(name int) stakeholder {
	return stakeholder{payer: payer{role: player, name: strconv.Itoa(name)}}
}

func TestNoCrowdOfPlayersFillsTheRoomForCalls(t *testing.T) {
	for wanted, crowd := range map[int]int{httpCallBytes: 200, 300 << 10: 40, 1 << 20: 12} {
		b := budget{limit: 24 << 20} // as at 256 MiB
		waiting := make([][]int, crowd)
		tick := func() {
			for i := range waiting {
				waiting[i] = slices.DeleteFunc(waiting[i], func(size int) bool {
					ends := b.collect(callsOf(i), size)
					if ends {
						b.give(callsOf(i), size)
					}
					return ends
				})
			}
		}
		for size := 1 << 20; size >= socketCallBytes; size /= 2 {
			for i := range crowd {
				for b.take(callsOf(i), size) {
					waiting[i] = append(waiting[i], size)
				}
				if tick(); b.used.Load() > b.limit || b.evicted != 0 {
					t.Fatalf("%d bytes are held, and %d lent", b.used.Load(), b.evicted)
				}
				if b.ofCalls = (search{}); !b.take(callsOf(-1), wanted) {
					t.Fatalf("beside %d players, one that holds nothing is refused %d bytes", crowd, wanted)
				}
				b.give(callsOf(-1), wanted)
			}
		}
	}
}

// Clients ask again for each watch that they lose, so evictions must come to rest.
func TestNoCrowdOfPlayersFillsTheRoomForWatches(t *testing.T) {
	const crowd = 700
	b := budget{limit: 24 << 20, lasts: true}
	tick := func() (ended int) {
		for i := range crowd {
			for ; b.collect(callsOf(i), socketCallBytes); ended++ {
				b.give(callsOf(i), socketCallBytes)
			}
		}
		b.ofCalls = search{}
		return ended
	}
	for round, ended := 0, 1; ended > 0; round++ {
		if ended = 0; round == 20 {
			t.Fatal("the players keep ending each other's watches")
		}
		for i := range crowd {
			for b.held[callsOf(i).payer] < muchBytes && b.take(callsOf(i), socketCallBytes) {
			}
			if ended += tick(); !b.take(callsOf(-1), socketCallBytes) {
				t.Fatalf("beside %d players, one that holds nothing is refused", i)
			}
			b.give(callsOf(-1), socketCallBytes)
		}
	}
}

func TestANewcomerFindsRoomAmongItsEquals(t *testing.T) {
	b := budget{limit: 24 << 20}
	knownbug.Shows(t, "crowd-of-small-holders-fills-a-node", func() error {
		for i := range 3000 {
			if !b.take(callsOf(i), httpCallBytes) {
				return errors.New("a player that holds nothing is refused")
			}
		}
		return nil
	})
}

// The crowd fills the room with calls of one size, lets go and takes again each second, and comes back for whatever it loses.
func TestAFewPlayersCannotKeepOutALargeCall(t *testing.T) {
	const crowd = 100
	for _, size := range []int{call.MaxArgumentBytes, 500 << 10, 200 << 10} {
		synctest.Test(t, func(t *testing.T) {
			b, holds := budget{limit: 24 << 20}, make([]bool, crowd)
			release := func(i int) {
				if holds[i] {
					b.give(callsOf(i), size)
				}
				holds[i] = false
			}
			pass := func() {
				for i := range crowd {
					if holds[i] && b.collect(callsOf(i), size) {
						release(i)
					}
				}
				time.Sleep(time.Second / 2)
			}
			for second := range 600 {
				for i := range crowd {
					release(i)
					holds[i] = b.take(callsOf(i), size)
				}
				pass()
				if newcomer := callsOf(-1 - second); b.take(newcomer, call.MaxArgumentBytes) {
					b.give(newcomer, call.MaxArgumentBytes)
				} else if second > 120 {
					t.Fatalf("after %d s, %d players with calls of %d bytes keep a newcomer out", second, crowd, size)
				}
				pass()
			}
		})
	}
}

func TestEqualsLoseNoCallsToEachOther(t *testing.T) {
	for _, size := range []int{httpCallBytes, 300 << 10} {
		b := budget{limit: 24 << 20}
		for i := 0; b.take(callsOf(i), size-i); i++ {
		}
		if b.evicted != 0 {
			t.Errorf("calls of %d bytes had %d evicted", size, b.evicted)
		}
	}
}

func TestAPlayersNewConnectionBeginsNoNewGrace(t *testing.T) {
	b := budget{limit: 16 << 20}
	old, next := callsOf(1), callsOf(1)
	old.conn, next.conn = &clientConn{}, &clientConn{tcp: loopback(t)}
	b.add(old, 1<<20)
	b.tenures[old.payer] = stake{bytes: 1 << 20} // since long ago
	b.add(next, 1<<20)
	b.give(old, 1<<20)
	if b.used.Store(b.limit); !b.take(callsOf(2), socketCallBytes) {
		t.Error("a player that holds nothing is refused")
	}
}

func TestOnlyAPlayerThatHoldsMuchIsEvicted(t *testing.T) {
	for each, evicts := range map[int]bool{9 * socketCallBytes: false, modestBytes: false, 100 * socketCallBytes: true, 1 << 20: true} {
		b := budget{limit: 16 << 20}
		watcher := func(i int) stakeholder {
			return stakeholder{payer{role: player, name: strconv.Itoa(i)}, &clientConn{tcp: loopback(t)}}
		}
		served := watcher(1)
		b.add(served, each)
		b.stakes[served] = stake{bytes: each} // since long ago
		b.used.Store(b.limit)                 // by its like
		if b.take(watcher(2), socketCallBytes) != evicts || b.stakes[served].closed != evicts {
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
