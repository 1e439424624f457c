package conformance

import (
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A radio is a phone's link to the nodes. It stands between them, and can fail as a mobile network does.
type radio struct {
	t testing.TB
	// bytesPerSecond, unless zero, is shared by all connections, in each direction.
	bytesPerSecond atomic.Int64
	air            [2]sync.Mutex
	// stuck holds up what the phone sends, and delivers it later even if the phone has hung up.
	stuck sync.RWMutex
	// deaf loses what the nodes send.
	deaf atomic.Bool
	// address is the phone's. A connection from an earlier one loses all that is sent, and tells neither end.
	address atomic.Int64
	// received counts the bytes that the nodes have sent.
	received atomic.Int64

	mu   sync.Mutex
	open []net.Conn
	off  bool
}

func newRadio(t testing.TB) *radio {
	r := &radio{t: t}
	t.Cleanup(r.turnOff)
	return r
}

// to gives a URL that leads to another through the radio.
func (r *radio) to(url string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			r.connect(near, strings.TrimPrefix(url, "http://"))
		}
	}()
	return "http://" + listener.Addr().String()
}

func (r *radio) connect(near net.Conn, target string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.off {
		_ = near.Close()
		return
	}
	far, err := net.Dial("tcp", target)
	if err != nil {
		_ = near.Close()
		return
	}
	r.open = append(r.open, near, far)
	go r.carry(near, far, up, r.address.Load())
	go r.carry(far, near, down, r.address.Load())
}

const (
	up = iota
	down
)

func (r *radio) carry(from io.Reader, to net.Conn, way int, address int64) {
	piece := make([]byte, 4096)
	for n, err := from.Read(piece); err == nil; n, err = from.Read(piece) {
		if rate := r.bytesPerSecond.Load(); rate > 0 {
			r.air[way].Lock()
			time.Sleep(time.Duration(int64(n) * int64(time.Second) / rate))
			r.air[way].Unlock()
		}
		if way == up {
			r.stuck.RLock()
			r.stuck.RUnlock() //nolint:staticcheck // it only waits
		} else {
			r.received.Add(int64(n))
		}
		if address == r.address.Load() && (way == up || !r.deaf.Load()) {
			if _, err := to.Write(piece[:n]); err != nil {
				return // the rest would take air time from sound connections
			}
		}
	}
	if address == r.address.Load() {
		_ = to.(*net.TCPConn).CloseWrite()
	}
}

func (r *radio) connections() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.open) / 2
}

// turnOff closes all connections, and refuses new ones.
func (r *radio) turnOff() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.off = true
	for _, conn := range r.open {
		_ = conn.Close()
	}
}

func (r *radio) turnOn() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.off = false
}
