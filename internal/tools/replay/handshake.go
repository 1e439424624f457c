package replay

import (
	"sync"
	"sync/atomic"

	"tagalong/internal/api/turnstile"
)

// A handshake has a phone's side of TLS computed inside a turnstile. Real phones have a processor each. Here a cell's handshakes would keep
// all others' pongs waiting, and each of those phones would take its sockets for dead, and open more. One thread makes more than an edge can answer.
type handshake struct {
	flights atomic.Int32 // that it has yet to send

	mu        sync.Mutex
	turnstile *turnstile.Turnstile
	pass      turnstile.Pass
}

func (h *handshake) begin(through *turnstile.Turnstile) {
	const hello, finished = 1, 1
	h.turnstile = through
	h.flights.Store(hello + finished)
	h.resume()
}

// resume waits until the next step may be computed.
func (h *handshake) resume() {
	if h.flights.Load() <= 0 {
		return
	}
	pass := h.turnstile.Enter()
	h.mu.Lock()
	h.pass = pass
	if h.mu.Unlock(); h.flights.Load() <= 0 { // it was closed meanwhile
		h.leave()
	}
}

func (h *handshake) pause() {
	if h.flights.Load() > 0 {
		h.leave()
	}
}

func (h *handshake) sent() {
	if h.flights.Load() > 0 {
		h.flights.Add(-1)
		h.leave()
	}
}

func (h *handshake) end() {
	h.flights.Store(0)
	h.leave()
}

func (h *handshake) leave() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.pass.Leave()
	h.pass = turnstile.Pass{}
}
