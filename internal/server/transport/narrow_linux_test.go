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

// narrowPath stands for a path that drops full-size packets: it connects anyone, but carries only small segments.
func narrowPath(t *testing.T, to string) (address string) {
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
					_, _ = io.Copy(io.Discard, near)
				} else {
					_, _ = io.Copy(far, near)
				}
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
	a.inTurn(func() { a.Learn("b", narrowPath(t, b.address)) })
	long := strings.Repeat("x", 5000)
	var named []string
	for until := time.Now().Add(patience); !slices.Equal(named, []string{"b"}); time.Sleep(100 * time.Millisecond) {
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
