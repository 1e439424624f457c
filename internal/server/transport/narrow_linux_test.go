package transport

import (
	"io"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// unevenPath connects anyone, and carries small segments at once. A connection in full-size ones first meets an obstacle.
func unevenPath(t *testing.T, to string, obstacle func(net.Conn)) (address string) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			segment := 0
			_ = must(near.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
				segment = must(syscall.GetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG))
			})
			far := io.ReadWriteCloser(must(net.Dial("tcp", to)))
			go func() {
				if segment > 1400 {
					obstacle(near)
				}
				_, _ = io.Copy(far, near)
				_ = far.Close()
			}()
			go func() { _, _ = io.Copy(near, far); _ = near.Close() }()
		}
	}()
	return listener.Addr().String()
}

func TestAPathThatDropsFullSizePacketsIsUsedAndNamed(t *testing.T) {
	t.Parallel()
	a, b := newStation(t, "a"), newStation(t, "b")
	drop := func(c net.Conn) { _, _ = io.Copy(io.Discard, c) }
	a.inTurn(func() { a.Learn("b", unevenPath(t, b.address, drop)) })
	long := strings.Repeat("x", 5000)
	var named []string
	for until := time.Now().Add(timeout); !slices.Equal(named, []string{"b"}); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(until) {
			t.Fatal("the path was never named")
		}
		a.say("b", long)
		b.expect("a", long)
		b.say("a", long)
		a.expect("b", long)
		a.inTurn(func() { named = a.Narrow() })
	}
}

// A paused peer's kernel accepts both connections, and the peer then answers them in any order.
func TestAPeerThatWasPausedIsReachedInFullSize(t *testing.T) {
	t.Parallel()
	a, b := newStation(t, "a"), newStation(t, "b")
	path := unevenPath(t, b.address, func(net.Conn) { time.Sleep(stuckAfter + 50*time.Millisecond) })
	got := a.reach(&link{peer: &peer{name: "b"}}, path)
	if got.err != nil {
		t.Fatal(got.err)
	}
	if got.conn.socket.Abort(); got.narrow {
		t.Error("the path is taken to drop full-size packets")
	}
}
