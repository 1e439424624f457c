package transport

import (
	"iter"
	"sync"

	"tagalong/internal/env"
)

// A polledReader is a connection's ordinary reading code, run by the loop as a coroutine. So frames from many peers
// share a wake-up and a turn, and one with an injected delay may lie in its socket unnoticed until it is due.
type polledReader struct {
	mu     sync.Mutex
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool // for the coroutine itself
	paused bool
}

// detach readies a connection for poll, if that would help. Bulk needs a reader that can wait for room.
func (c *conn) detach() bool {
	return c.lane == env.Prompt && c.socket.Detach() == nil
}

// poll reads a detached connection bit by bit as its data comes. It is called in a turn.
func (n *Network) poll(c *conn) {
	r, forget := c.polled, func() {}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.resume, r.stop = iter.Pull(func(yield func(struct{}) bool) {
		r.yield = yield
		c.socket.ReadWith(func() bool { return yield(struct{}{}) })
		n.read(c)
		forget()
	})
	watching := false
	_ = c.socket.Control(func(fd uintptr) {
		if unwatch, err := n.cfg.Loop.Watch(int(fd), c.path.patience(), r.step); err == nil {
			forget, watching = unwatch, true
		}
	})
	if r.resume(); !watching { // TLS may hold data already
		r.stop()
	}
}

func (r *polledReader) step() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.paused {
		r.resume()
	}
}

// pause leaves the socket unread until proceed, and reports whether the reading is to go on. The coroutine itself calls it.
func (r *polledReader) pause() bool {
	r.paused = true
	return r.yield(struct{}{})
}

func (r *polledReader) proceed() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.paused = false
	r.resume()
}

// end stops the reading, if there is any. Closing the socket wouldn't, as that silences it.
func (r *polledReader) end() {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stop != nil {
		r.stop()
	}
}
