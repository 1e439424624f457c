package client_test

import (
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

// A relay stands between a client and a node, at a URL that outlasts the node.
type relay struct {
	URL string

	mu     sync.Mutex
	target string
	lost   *atomic.Bool // shared by the connections that are open now
	open   []net.Conn
}

func newRelay(t testing.TB, url string) *relay {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	r := &relay{URL: "http://" + listener.Addr().String(), lost: new(atomic.Bool)}
	r.leadTo(url)
	t.Cleanup(func() {
		_ = listener.Close()
		r.leadTo("")
	})
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			r.connect(near)
		}
	}()
	return r
}

func (r *relay) connect(near net.Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	far, err := net.Dial("tcp", r.target)
	if err != nil {
		_ = near.Close()
		return
	}
	r.open = append(r.open, near, far)
	go carry(near, far, r.lost)
	go carry(far, near, r.lost)
}

func carry(from, to net.Conn, lost *atomic.Bool) {
	_, _ = io.Copy(unlessLost{to, lost}, from)
	if !lost.Load() {
		_ = to.Close()
	}
}

type unlessLost struct {
	to   io.Writer
	lost *atomic.Bool
}

func (w unlessLost) Write(p []byte) (int, error) {
	if w.lost.Load() {
		return len(p), nil
	}
	return w.to.Write(p)
}

// leadTo closes the open connections, and takes new ones to another node.
func (r *relay) leadTo(url string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, conn := range r.open {
		_ = conn.Close()
	}
	r.target, r.open = strings.TrimPrefix(url, "http://"), nil
}

// changeAddress has the open connections lose all that is sent, and tell neither end.
func (r *relay) changeAddress() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lost.Store(true)
	r.lost = new(atomic.Bool)
}

func (r *relay) connections() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.open) / 2
}
