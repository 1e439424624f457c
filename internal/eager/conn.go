// Package eager is a TCP connection that wakes no other thread to read or write. It lies under TLS, for peers and clients alike.
//
// At an edge's low call rates, wake-ups cost more than the work. So a node writes from its own turn,
// which must never block: what the kernel won't take waits for a goroutine.
package eager

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// smallWriteBytes are sent in less time than it takes to wake a thread.
const smallWriteBytes = 1 << 10

// Conn blocks like any net.Conn until Open. One goroutine at a time may read it.
type Conn struct {
	*net.TCPConn
	// OnClose, if set before the Conn is used, is called by each Close.
	OnClose func()

	handle   sync.Mutex  // lets Close run beside Detach and its reverse, which change the TCPConn, attached and poller
	attached *attachment // nil while it is detached
	own      descriptor  // in place of the TCPConn's, while detached

	// See Watch.
	reader    atomic.Pointer[Reader]
	poller    *Poller
	unwatched chan struct{}

	// Only the connection's reader uses these.
	beforeWait func()
	filled     bool // the last read filled its buffer, so more is probably there
	watched    bool // see Expect
	toEnd      bool
	stamped    bool
	arrived    int64 // in Unix nanoseconds, or zero
	sparing    bool  // see SpareAcks
	kept       int   // bytes that have been read, and are still in the socket
	pinned     int   // bytes that have been read since it last kept none
	scrap      [1]byte

	waiting atomic.Int64

	mu       sync.Mutex
	unsent   func(bytes int64) // nil until open
	direct   bool
	backlog  net.Buffers
	draining bool
}

// New wraps a connection, which ends once data has gone unacknowledged for the given time.
func New(c *net.TCPConn, timeout time.Duration) (*Conn, error) {
	s := &Conn{TCPConn: c}
	var err error
	if s.attached, err = s.newAttachment(); err != nil {
		return nil, err
	}
	return s, s.Control(func(fd uintptr) { giveUpWhenUnacknowledged(fd, timeout) })
}

// Options say how an open Conn behaves.
type Options struct {
	// Unsent hears each change in the bytes that wait. It must bound them, and must not write.
	Unsent func(bytes int64)
	// Direct has the writer itself try the kernel first, as it does for a small write in any case.
	Direct bool
	// BeforeWait, if set, is called whenever Read has run dry.
	BeforeWait func()
}

// Open makes Write return at once from now on. With zero Options, once nothing waits, it blocks again. No Read may be under way.
func (s *Conn) Open(o Options) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsent, s.direct, s.beforeWait = o.Unsent, o.Direct, o.BeforeWait
}

// StampArrivals has the kernel note when data comes, and reports whether it can. No Read may be under way.
func (s *Conn) StampArrivals() bool {
	return s.Control(func(fd uintptr) { s.stamped = stampArrivals(fd) }) == nil && s.stamped
}

// Waited is how long before now the newest data that has been read reached this machine, or zero if that isn't known.
func (s *Conn) Waited(now time.Time) time.Duration {
	const believable = 5 * time.Second // the kernel goes by the date, which may be stepped
	if waited := time.Duration(now.UnixNano() - s.arrived); waited > 0 && waited < believable {
		return waited
	}
	return 0
}

// Control calls f with the socket's descriptor, unless it is closed.
func (s *Conn) Control(f func(fd uintptr)) error {
	if s.attached == nil {
		return s.own.use(f)
	}
	return s.attached.Control(f)
}

// Waiting counts the bytes that were written and that the kernel hasn't taken.
func (s *Conn) Waiting() int64 { return s.waiting.Load() }

// Close ends the connection, and any Read or write that waits.
func (s *Conn) Close() error {
	if s.OnClose != nil {
		defer s.OnClose()
	}
	defer func() { // last, so that a Watch which this misses finds the socket closed
		if r := s.reader.Swap(nil); r != nil {
			(*r).Readable(true)
		}
	}()
	s.handle.Lock()
	defer s.handle.Unlock()
	if s.poller != nil {
		s.poller.remove(s)
	}
	if s.attached != nil {
		return s.TCPConn.Close()
	}
	if fd := s.own.take(); fd >= 0 {
		s.dropKeptByte(uintptr(fd)) // or the peer would meet a reset
		return closeNow(fd)
	}
	return net.ErrClosed
}

// CloseWrite tells the other end that no more will come. Nothing may be waiting to be written.
func (s *Conn) CloseWrite() error {
	return s.Control(func(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_WR) })
}

// Abort is Close for those who have no use for its error.
func (s *Conn) Abort() { _ = s.Close() }

func (s *Conn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	if s.watched {
		if s.filled || s.toEnd {
			if n, err := s.readOnce(buffer, false); err != syscall.EAGAIN {
				return n, err
			}
		}
		return 0, ErrDry
	}
	if s.beforeWait != nil {
		if s.filled {
			if n, err := s.readOnce(buffer, false); err != syscall.EAGAIN {
				return n, err
			}
		}
		s.beforeWait()
	}
	return s.readOnce(buffer, true)
}

// ReadReady reads what has come so far, and leaves any error to the next Read.
func (s *Conn) ReadReady(buffer []byte) int {
	n, _ := s.readOnce(buffer, false)
	return n
}

func (s *Conn) readOnce(buffer []byte, wait bool) (int, error) {
	var n int
	var failure, err error
	if s.attached == nil {
		err = s.own.use(func(fd uintptr) { n, failure = s.readFrom(fd, buffer) })
	} else {
		n, failure, err = s.attached.receive(buffer, wait)
	}
	s.filled = n == len(buffer)
	switch {
	case err != nil:
		return 0, err
	case failure == nil && n == 0:
		return 0, io.EOF
	case failure != nil && failure != syscall.EAGAIN:
		return 0, &net.OpError{Op: "read", Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: os.NewSyscallError("read", failure)}
	}
	return n, failure
}

func (s *Conn) readFrom(fd uintptr, buffer []byte) (int, error) {
	if s.sparing {
		return s.readSparing(fd, buffer)
	}
	if s.stamped {
		return readStamped(fd, buffer, &s.arrived)
	}
	return readNow(fd, buffer)
}

func (s *Conn) send(data []byte) (n int, failure, err error) {
	if s.attached != nil {
		return s.attached.send(data)
	}
	err = s.own.use(func(fd uintptr) { n, failure = writeNow(fd, data) })
	return n, failure, err
}

func (s *Conn) Write(data []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	taken := 0
	if s.unsent == nil || (s.direct || len(data) <= smallWriteBytes) && !s.draining {
		var err error
		if taken, _, err = s.send(data); err != nil {
			return 0, err
		}
	}
	switch rest := data[taken:]; { // after an error, the next write meets it again
	case len(rest) == 0:
	case s.unsent == nil:
		n, err := s.TCPConn.Write(rest)
		return taken + n, err
	default:
		s.queue(rest)
		s.count(int64(len(rest)))
		if !s.draining {
			s.draining = true
			go s.drain()
		}
	}
	return len(data), nil
}

// queue fills each piece of the backlog before it begins the next, so that they take little more memory than is counted.
func (s *Conn) queue(data []byte) {
	if last := len(s.backlog) - 1; last >= 0 {
		piece := s.backlog[last]
		n := min(len(data), max(cap(piece), smallWriteBytes)-len(piece))
		s.backlog[last], data = append(piece, data[:n]...), data[n:]
	}
	if len(data) > 0 {
		s.backlog = append(s.backlog, append([]byte(nil), data...))
	}
}

func (s *Conn) count(bytes int64) {
	s.unsent(bytes) // first, so that whoever finds nothing waiting may change it
	s.waiting.Add(bytes)
}

func (s *Conn) drain() {
	for {
		s.mu.Lock()
		backlog, bytes := s.backlog, s.waiting.Load()
		s.backlog, s.draining = nil, bytes > 0
		s.mu.Unlock()
		if bytes == 0 {
			return
		}
		if s.writeAll(backlog) != nil {
			s.Abort()
		}
		s.count(-bytes)
	}
}

// writeAll waits for room in the kernel. Nothing tells a detached socket of that, and a write that blocked would take a thread
// for each slow client. So it tries again, less often the longer it has been stuck.
func (s *Conn) writeAll(backlog net.Buffers) (err error) {
	const leastPause, longestPause = 500 * time.Microsecond, 250 * time.Millisecond
	if s.attached != nil {
		_, err = backlog.WriteTo(s.TCPConn)
		return err
	}
	for _, data := range backlog {
		for stuck := time.Duration(0); len(data) > 0; {
			n, err, closed := s.send(data)
			if closed != nil {
				return closed
			}
			switch data = data[n:]; err {
			case nil:
				stuck = 0
			case syscall.EAGAIN:
				pause := min(max(stuck/4, leastPause), longestPause)
				time.Sleep(pause)
				stuck += pause
			default:
				return err
			}
		}
	}
	return nil
}
