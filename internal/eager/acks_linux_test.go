package eager_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tagalong/internal/eager"
)

// sparing gives a connection that spares acknowledgements, and its other end.
func sparing(t *testing.T) (conn *eager.Conn, far net.Conn) {
	conn, far = connected(t)
	conn.Open(eager.Options{Unsent: func(int64) {}})
	if err := conn.Detach(); err != nil {
		t.Fatal(err)
	}
	conn.SpareAcks()
	return conn, far
}

func readable(conn *eager.Conn, wait time.Duration) bool {
	ready := -1
	for ready < 0 {
		_ = conn.Control(func(fd uintptr) {
			ready, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, int(wait.Milliseconds()))
		})
	}
	return ready > 0
}

// fill reads as a loop does: only once the socket is readable, and then until it is dry.
func fill(t *testing.T, conn *eager.Conn, buffer []byte) (err error) {
	for len(buffer) > 0 && (err == nil || err == eager.ErrDry) {
		if !readable(conn, time.Minute) {
			t.Fatalf("the socket isn't readable, with %d bytes to come", len(buffer))
		}
		conn.Expect(false)
		var n int
		n, err = io.ReadFull(conn, buffer)
		buffer = buffer[n:]
	}
	return err
}

func TestAcknowledgementsRideOnAnswers(t *testing.T) {
	conn, far := sparing(t)
	const rounds = 400
	frame := make([]byte, 100)
	for range rounds {
		for range 2 {
			_, _ = far.Write(frame)
			if err := fill(t, conn, frame); err != nil {
				t.Fatal(err)
			}
		}
		_, _ = conn.Write(frame)
		_, _ = io.ReadFull(far, frame)
	}
	var info *unix.TCPInfo
	_ = conn.Control(func(fd uintptr) { info, _ = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	if bare := info.Segs_out - info.Data_segs_out; bare > rounds/2 {
		t.Errorf("%d answers came with %d bare acknowledgements", rounds, bare)
	}
}

func TestAKeptByteIsReadOnceAndHidesNothing(t *testing.T) {
	conn, far := sparing(t)
	chance := rand.NewChaCha8([32]byte{})
	pick := rand.New(chance).IntN
	for range 2000 {
		sent := make([]byte, 1+pick(1<<pick(15)))
		_, _ = chance.Read(sent)
		_, _ = far.Write(sent)
		got, cut := make([]byte, len(sent)), pick(len(sent))
		for _, part := range [][]byte{got[:cut], got[cut:]} {
			if err := fill(t, conn, part); err != nil {
				t.Fatal(err)
			}
			if pick(4) == 0 {
				conn.Acknowledge()
			}
		}
		if !bytes.Equal(got, sent) || readable(conn, 0) {
			t.Fatalf("sent %.20x, read %.20x, and the socket is readable: %v", sent, got, readable(conn, 0))
		}
	}
	_, _ = far.Write([]byte("end"))
	_ = far.Close()
	if err := fill(t, conn, make([]byte, 3)); err != nil {
		t.Fatal(err)
	}
	if err := fill(t, conn, make([]byte, 1)); err != io.EOF {
		t.Errorf("the stream ended with %v", err)
	}
}

func TestAKeptByteResetsNoPeer(t *testing.T) {
	conn, far := sparing(t)
	_, _ = far.Write([]byte("hello"))
	if err := fill(t, conn, make([]byte, 5)); err != nil {
		t.Fatal(err)
	}
	conn.Abort()
	if _, err := far.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("the stream ended with %v", err)
	}
}
