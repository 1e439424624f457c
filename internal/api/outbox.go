package api

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"
)

// A turn writes this much itself. More means that the node is busy, and then a goroutine costs less than the turn's time.
const (
	writesPerTurn = 4
	bytesPerTurn  = 64 << 10
	busyBacklog   = time.Millisecond // which counts the turn itself
)

// An outbox lists the connections that have answers to write.
type outbox struct {
	mu      sync.Mutex
	writers []writer
	bytes   atomic.Int64
}

// A writer writes what it has queued, without blocking.
type writer interface{ turnEnded() }

func (o *outbox) add(w writer, bytes int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.writers = append(o.writers, w)
	o.bytes.Add(int64(bytes))
}

// EndTurn writes what the turn has answered, once for each connection. The host calls it at the end of every turn.
func (s *Server) EndTurn() {
	o := &s.outbox
	o.mu.Lock()
	writers := o.writers
	o.writers = nil
	o.mu.Unlock()
	switch {
	case len(writers) == 0:
	case o.bytes.Swap(0) > bytesPerTurn || len(writers) > writesPerTurn || s.cfg.Host.Backlog() > busyBacklog:
		go writeAll(writers)
	default:
		writeAll(writers)
	}
}

func writeAll(writers []writer) {
	for _, w := range writers {
		w.turnEnded()
	}
}

// buffers are shared, so that an idle connection holds none.
var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func recycle(b *bytes.Buffer) {
	if b.Cap() <= 64<<10 {
		b.Reset()
		buffers.Put(b)
	}
}
