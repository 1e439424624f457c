package api

import (
	"sync"

	"tagalong/internal/service"
)

// batchWork keeps a batch short, since a turn can end only between two.
const batchWork = 16

// An inbox brings what clients have sent to the node's turns, in the order of each connection.
type inbox struct {
	mu    sync.Mutex
	open  *batch // queued, and not yet begun
	spare []*batch
}

type batch struct {
	work  []func(service.Node)
	queue func()
}

// post queues work for a turn, in which it may only start calls and approaches. Off the loop, the host's Flush must follow.
func (s *Server) post(work func(service.Node)) {
	in := &s.inbox
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.open == nil || len(in.open.work) == batchWork {
		in.open = s.newBatch()
		in.open.queue()
	}
	in.open.work = append(in.open.work, work)
}

// postNow is for clients' calls, which needn't stop the lanes as inTurn does. It must not be called within a turn.
func (s *Server) postNow(work func(service.Node)) {
	s.post(work)
	s.cfg.Host.Flush()
}

// flushPosted has the host flush, unless all that was posted has begun.
func (s *Server) flushPosted() {
	s.inbox.mu.Lock()
	waits := s.inbox.open != nil
	s.inbox.mu.Unlock()
	if waits {
		s.cfg.Host.Flush()
	}
}

func (s *Server) newBatch() *batch {
	in := &s.inbox
	if last := len(in.spare) - 1; last >= 0 {
		b := in.spare[last]
		in.spare = in.spare[:last]
		return b
	}
	b := &batch{}
	b.queue = s.cfg.Host.Bind(func(n service.Node) {
		var work [batchWork]func(service.Node)
		count := in.take(b, work[:])
		s.learn(n)
		for _, f := range work[:count] {
			f(n)
		}
	})
	return b
}

// take empties a batch, and keeps it for another use.
func (in *inbox) take(b *batch, into []func(service.Node)) (count int) {
	const mostSpare = 256
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.open == b {
		in.open = nil
	}
	count = copy(into, b.work)
	clear(b.work)
	if b.work = b.work[:0]; len(in.spare) < mostSpare {
		in.spare = append(in.spare, b)
	}
	return count
}
