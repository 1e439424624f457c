package api

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tagalong/internal/eager"
)

// A protocol is what an inflow's client speaks. One goroutine at a time calls it.
type protocol interface {
	// consume acts on the start of data, which it may change but not keep, and says how much it has used. It must not block:
	// it leaves that to slowly, which runs off the loop before any more is consumed.
	consume(data []byte) (used int, slowly func())
	// caughtUp follows a run of consumes, so that what they answered at once can leave in one write.
	caughtUp()
	// buffers says how much memory what has come takes, if so much of it is unread, and who pays for it.
	buffers(unread int) (account, int)
	// ended is the last call, and may block.
	ended()
}

// An inflow is a client's connection, read as its data comes by whoever hears of that: usually the node's loop, between turns.
// An idle one has no goroutine and no buffer.
type inflow struct {
	*clientConn
	server   *Server
	protocol protocol
	state    atomic.Uint32
	outgoing outflow

	// Whoever has set beingRead owns these, and the clientConn's reading half.
	stopped           bool
	buffered          holding
	unreadBuffer      int // the size of what unread is the end of
	timer             *time.Timer
	deadline, timerAt time.Duration // since the server started
}

// The bits of an inflow's state.
const (
	beingRead = 1 << iota
	hasNews
	mayHaveEnded
	timerRang
)

// quickBytes is how much of one inflow the loop reads itself. One that brings more is worth another core.
const quickBytes = 4 << 10

// freeBufferBytes are part of a connection's share, so that one can begin however full the budgets are.
const freeBufferBytes = 4 << 10

type scratch [32 << 10]byte

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// open readies the inflow, which ends after so long unless allow is called. Nothing may be writing yet.
func (s *inflow) open(p protocol, within time.Duration) {
	s.protocol = p
	s.state.Store(beingRead)
	s.deadline = time.Since(s.server.started) + within
	s.timer, s.timerAt = time.AfterFunc(within, func() { s.ring(timerRang) }), s.deadline
	s.tcp.StampArrivals()
	s.tcp.Watch(s.server.poller, s)
}

// begin starts reading, with what net/http and TLS have read ahead.
func (s *inflow) begin() {
	if len(s.unread) > 0 || s.Conn != s.tcp || !s.state.CompareAndSwap(beingRead, 0) {
		go s.resume(nothing)
	}
}

func nothing() {}

// arrival is when the data that is being consumed reached this machine. It may have lain in the kernel during a turn, or a pause.
func (s *inflow) arrival() time.Time {
	now := time.Now()
	return now.Add(-s.tcp.Waited(now))
}

// allow moves the deadline. A later one leaves the timer as it is, since moving that takes a lock and a search.
func (s *inflow) allow(now time.Time, silence time.Duration) {
	if s.deadline = now.Sub(s.server.started) + silence; s.deadline < s.timerAt {
		s.timerAt = s.deadline
		s.timer.Reset(silence)
	}
}

// Readable implements eager.Reader. Unless toEnd is set, the caller must have the host flush.
func (s *inflow) Readable(toEnd bool) {
	if toEnd {
		s.ring(hasNews | mayHaveEnded)
	} else if s.claim(hasNews) {
		if slowly := s.read(quickBytes); slowly != nil {
			go s.resume(slowly)
		}
	}
}

func (s *inflow) ring(news uint32) {
	if s.claim(news) {
		go s.resume(nothing)
	}
}

// claim reports whether the caller is now the inflow's reader. If not, the one that is will see the news.
func (s *inflow) claim(news uint32) bool { return s.state.Or(beingRead|news)&beingRead == 0 }

// resume goes on reading where it may block.
func (s *inflow) resume(slowly func()) {
	for hasRead := false; slowly != nil; {
		if slowly(); s.stopped {
			s.timer.Stop()
			s.protocol.ended()
			s.buffered.release()
			return
		}
		if slowly = s.feed(nil); slowly == nil {
			if hasRead && s.state.Load()&timerRang != 0 { // or a client that never pauses would have no deadline
				s.checkDeadline()
			}
			slowly, hasRead = s.read(len(scratch{})), true
		}
		s.server.flushPosted()
	}
}

// read feeds the protocol all that has come, and lets the inflow go. Or it keeps it, and gives the next step for resume.
func (s *inflow) read(budget int) (slowly func()) {
	buffer := scratches.Get().(*scratch)
	defer scratches.Put(buffer)
	for {
		state := s.state.And(^uint32(hasNews))
		s.tcp.Expect(state&mayHaveEnded != 0)
		for !s.stopped {
			n, err := s.Conn.Read(buffer[:])
			if err == eager.ErrDry && n == 0 {
				break
			}
			if budget -= n; budget < 0 {
				s.unread = append(s.unread, buffer[:n]...)
				return nothing
			}
			if slowly = s.feed(buffer[:n]); slowly != nil {
				return slowly // an error will come again
			}
			s.stopped = s.stopped || err != nil && err != eager.ErrDry
		}
		if state&timerRang != 0 {
			s.checkDeadline()
		}
		if s.stopped {
			return nothing
		}
		if state &= mayHaveEnded; s.state.CompareAndSwap(state|beingRead, state) {
			return nil
		}
	}
}

func (s *inflow) checkDeadline() {
	s.state.And(^uint32(timerRang))
	now := time.Since(s.server.started)
	s.stopped, s.timerAt = s.stopped || s.deadline <= now, nextLook(now, s.deadline)
	s.timer.Reset(s.timerAt - now)
}

// nextLook is the last whole second before a deadline, if that is still ahead. Nearly every deadline has moved on when its timer rings,
// and timers that ring together wake the runtime's threads once.
func nextLook(now, deadline time.Duration) time.Duration {
	if whole := deadline.Truncate(time.Second); whole > now {
		return whole
	}
	return deadline
}

// feed offers the protocol what was unread and then data, and keeps what it leaves. With no room for that, the inflow ends.
func (s *inflow) feed(data []byte) (slowly func()) {
	kept := len(s.unread) > 0
	if kept {
		data = append(s.unread, data...)
		s.unreadBuffer = max(s.unreadBuffer, cap(data))
	}
	for used := -1; used != 0 && len(data) > 0 && slowly == nil && !s.stopped; data = data[used:] {
		used, slowly = s.protocol.consume(data)
	}
	s.protocol.caughtUp()
	switch {
	case len(data) == 0:
		s.unread, s.unreadBuffer = nil, 0
	case kept && len(data) > s.unreadBuffer/2:
		s.unread = data
	default:
		s.unread = slices.Clone(data)
		s.unreadBuffer = cap(s.unread)
	}
	if from, bytes := s.protocol.buffers(s.unreadBuffer); !s.buffered.resize(from, max(bytes-freeBufferBytes, 0)) {
		s.stopped = true
	}
	return slowly
}
