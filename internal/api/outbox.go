package api

import (
	"bytes"
	"sync"
	"sync/atomic"

	"tagalong/internal/crew"
)

// bytesPerTurn is how much a turn writes itself. To encrypt and copy more takes longer than to start a goroutine.
const bytesPerTurn = 64 << 10

// An outbox lists the calls that the node has answered, and the connections that have something to write.
type outbox struct {
	mu      sync.Mutex
	writers []writer
	listed  atomic.Int64 // of those
	bytes   atomic.Int64 // that they have queued
	handed  crew.Line[*pendingCall]

	// Turns own these.
	answered    []*pendingCall
	resultBytes int
	spare       []writer
}

// A writer writes what it has queued, without blocking.
type writer interface{ turnEnded() }

func (o *outbox) keep(c *pendingCall) {
	o.answered = append(o.answered, c)
	o.resultBytes += len(c.reply.Result)
}

func (o *outbox) add(w writer, bytes int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.writers = append(o.writers, w)
	o.listed.Add(1)
	o.bytes.Add(int64(bytes))
}

// take gives the writers, and lists the next in the empty slice.
func (o *outbox) take(empty []writer) []writer {
	o.mu.Lock()
	defer o.mu.Unlock()
	writers := o.writers
	o.writers = empty
	o.listed.Store(0)
	o.bytes.Store(0)
	return writers
}

// EndTurn writes what the turn has answered, once for each connection. The host calls it at the end of every turn.
func (s *Server) EndTurn() {
	o := &s.outbox
	connections := len(o.answered) + int(o.listed.Load()) // at most
	switch {
	case connections == 0:
		return
	case o.handed.Len() == 0 && s.fewEnough(connections, crew.FewWrites) && int64(o.resultBytes)+o.bytes.Load() <= bytesPerTurn:
		deliver(o.answered)
		writers := o.take(o.spare)
		writeAll(writers)
		clear(writers)
		o.spare = writers[:0]
	case o.handed.Join(o.answered):
		s.cfg.Crew.Add(s.writeBeside)
	}
	clear(o.answered)
	o.answered, o.resultBytes = o.answered[:0], 0
}

func (s *Server) writeBeside() {
	s.outbox.handed.Serve(deliver)
	writers := s.outbox.take(make([]writer, 0, s.outbox.listed.Load()))
	own := min(len(writers), crew.Share)
	crew.Spread(s.cfg.Crew.Add, writers[own:], writeAll)
	writeAll(writers[:own])
}

func deliver(answered []*pendingCall) {
	for _, c := range answered {
		c.answer(c.reply)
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
