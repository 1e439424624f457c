package eager_test

import (
	"net"
	"testing"
	"time"

	"tagalong/internal/eager"
)

func connected(t *testing.T) (*eager.Conn, net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	far, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = far.Close() })
	near, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	conn, err := eager.New(near.(*net.TCPConn), time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(conn.Abort)
	return conn, far
}

func TestDataHasWaitedSinceItReachedTheKernel(t *testing.T) {
	conn, far := connected(t)
	conn.StampArrivals()

	const unread = 10 * time.Millisecond
	for range 1000 { // the kernel takes a moment to start stamping
		sent := time.Now()
		_, _ = far.Write([]byte{1})
		time.Sleep(unread)
		if _, err := conn.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
		if now := time.Now(); conn.Waited(now) >= unread && conn.Waited(now) <= now.Sub(sent)+time.Millisecond {
			return
		}
	}
	t.Error("no read knew how long its data had waited")
}
