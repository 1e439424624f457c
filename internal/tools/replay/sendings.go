package replay

import (
	"sync"
	"time"

	"tagalong/client"
	"tagalong/internal/tools/history"
	"tagalong/internal/tools/replay/report"
)

// sendings puts each write's attempts into the history's file before they leave, so that a generator's death hides none.
// They wait for that while they are in the air, which as a rule takes longer, and share a flush with all others there.
type sendings struct {
	mu      sync.Mutex
	next    *batch           // nil if none waits
	took    report.Histogram // by each flush
	bell    chan struct{}
	stopped chan struct{}
}

// batch is the attempts that one flush records.
type batch struct {
	ops      []history.Op
	recorded chan struct{}
}

// isRecorded, like await, takes nil for a batch with nothing in it.
func (b *batch) isRecorded() bool {
	if b == nil {
		return true
	}
	select {
	case <-b.recorded:
		return true
	default:
		return false
	}
}

func (b *batch) await() {
	if b != nil {
		<-b.recorded
	}
}

// sending notes an attempt that a phone is about to give to the air.
func (rec *recorder) sending(p *phone, session uint64, a client.Attempt) {
	if isRead(a.Request.Method) || !rec.keeps(a.Request.Group) {
		return
	}
	a.Received, a.Err, a.Request.Function = a.Sent, unanswered, sampleOf(a.Request.Function)
	op, kept := rec.op(sessionOf(session, a), a)
	if op.Open = true; !kept {
		return
	}
	s := &rec.sendings
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil {
		s.next = &batch{recorded: make(chan struct{})}
		ring(s.bell)
	}
	s.next.ops = append(s.next.ops, op)
	p.recording.Store(s.next)
}

var unanswered = &client.Error{Code: client.Unavailable, MaybeApplied: true}

// recordSendings flushes at most once in a pause. Nothing is sent once the recorder has stopped.
func (rec *recorder) recordSendings(pause time.Duration) {
	s := &rec.sendings
	defer close(s.stopped)
	for open := true; open; time.Sleep(pause) {
		select {
		case <-s.bell:
		case <-rec.stop:
			open = false
		}
		s.mu.Lock()
		b := s.next
		s.next = nil
		if s.mu.Unlock(); b == nil {
			continue
		}
		began := time.Now()
		for _, op := range b.ops {
			rec.out.Op(op)
		}
		_ = rec.out.Flush() // closing gives the error too
		b.ops = nil
		s.mu.Lock()
		s.took.Add(time.Since(began))
		s.mu.Unlock()
		close(b.recorded)
	}
}

// flushTimes gives how long they have taken so far. One that outlasts the radio's way makes its writes late.
func (s *sendings) flushTimes(into *report.Histogram) {
	s.mu.Lock()
	defer s.mu.Unlock()
	into.Merge(&s.took)
}
