package transport

import (
	"sync"
	"sync/atomic"

	"tagalong/internal/crew"
)

// fewBytes take about as long to encrypt and copy as a write takes in any case.
const fewBytes = 8 << 10

// handed is the frames of one connection that turns have left for the crew to encrypt and send.
type handed struct {
	bytes atomic.Int64 // waiting, or being written

	mu      sync.Mutex
	waiting []byte
	taken   bool // by a task, which writes until none wait
	spare   []byte
}

// write sends a link's frames: at once, unless the loop is busy and has much to send, or they would overtake some that it has handed over.
func (n *Network) write(l *link) {
	c := l.conn
	much := len(n.dirty) > crew.FewWrites || len(l.out) > fewBytes
	if h := &c.handed; much && n.cfg.Loop.Crew.Needed(crew.Busy) || h.bytes.Load() > 0 {
		h.bytes.Add(int64(len(l.out)))
		h.mu.Lock()
		defer h.mu.Unlock()
		if len(h.waiting) == 0 {
			h.waiting, l.out = l.out, h.waiting
		} else {
			h.waiting, l.out = append(h.waiting, l.out...), reuse(l.out)
		}
		if !h.taken {
			h.taken, n.handing = true, append(n.handing, c)
		}
		return
	}
	// A failed write closes the socket, and a reader that the loop polls never hears of that.
	if _, err := c.tls.Write(l.out); err != nil {
		n.drop(c)
	}
	n.empty(l)
}

// handOver goes ahead of clients' answers: these frames have calls waiting on them, and carry the node's pulse.
func (n *Network) handOver() {
	if len(n.handing) > 0 {
		crew.Spread(n.cfg.Loop.Crew.Hurry, n.handing, n.writeHanded)
		clear(n.handing)
		n.handing = n.handing[:0]
	}
}

func (n *Network) writeHanded(conns []*conn) {
	for _, c := range conns {
		for frames := c.handed.next(nil); frames != nil; frames = c.handed.next(frames) {
			if _, err := c.tls.Write(frames); err != nil {
				n.cfg.Loop.Queue(func() { n.drop(c) })
				n.cfg.Loop.Wake()
			}
			n.unsent[c.lane].Add(-int64(len(frames)))
		}
	}
}

// next takes back what has been written, and gives what waits, or nil.
func (h *handed) next(written []byte) (frames []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.bytes.Add(-int64(len(written))); written != nil {
		h.spare = reuse(written)
	}
	if h.taken = len(h.waiting) > 0; h.taken {
		frames, h.waiting, h.spare = h.waiting, h.spare, nil
	}
	return frames
}
