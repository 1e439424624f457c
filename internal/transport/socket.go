package transport

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// socket lies under TLS. Once open, its Write never blocks: what the kernel won't take waits for a goroutine.
type socket struct {
	*net.TCPConn
	raw syscall.RawConn

	// Only the connection's reader uses these.
	beforeWait func()
	filled     bool // the last read filled its buffer, so more is probably there
	reading    transfer
	read       func(fd uintptr) bool

	waiting atomic.Int64

	mu       sync.Mutex
	unsent   *atomic.Int64 // waiting, summed over the lane; nil until open
	direct   bool          // the writer itself tries the kernel first
	writing  transfer
	write    func(fd uintptr) bool
	backlog  net.Buffers
	draining bool
}

// transfer holds the arguments and results of one system call, so that making it allocates nothing.
type transfer struct {
	buffer []byte
	wait   bool
	n      int
	err    error
}

func newSocket(c *net.TCPConn) (*socket, error) {
	raw, err := c.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{TCPConn: c, raw: raw}
	s.read = func(fd uintptr) bool {
		s.reading.n, s.reading.err = readNow(fd, s.reading.buffer)
		return s.reading.err != syscall.EAGAIN || !s.reading.wait
	}
	s.write = func(fd uintptr) bool {
		s.writing.n, s.writing.err = writeNow(fd, s.writing.buffer)
		return true
	}
	return s, raw.Control(giveUpWhenUnacknowledged)
}

// open ends the handshake's blocking mode. From now on Read calls beforeWait whenever it has run dry.
func (s *socket) open(unsent *atomic.Int64, direct bool, beforeWait func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsent, s.direct, s.beforeWait = unsent, direct, beforeWait
}

func (s *socket) close() { _ = s.Close() }

func (s *socket) Read(buffer []byte) (int, error) {
	if s.beforeWait == nil {
		return s.TCPConn.Read(buffer)
	}
	if s.filled {
		if n, err := s.readOnce(buffer, false); err != syscall.EAGAIN {
			return n, err
		}
	}
	s.beforeWait()
	return s.readOnce(buffer, true)
}

func (s *socket) readOnce(buffer []byte, wait bool) (int, error) {
	s.reading = transfer{buffer: buffer, wait: wait}
	if err := s.raw.Read(s.read); err != nil {
		return 0, err
	}
	s.filled = s.reading.n == len(buffer)
	if s.reading.n == 0 && s.reading.err == nil {
		return 0, io.EOF
	}
	return s.reading.n, s.reading.err
}

func (s *socket) Write(data []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unsent == nil {
		return s.TCPConn.Write(data)
	}
	rest := data
	if s.direct && !s.draining {
		s.writing = transfer{buffer: data}
		if err := s.raw.Write(s.write); err != nil {
			return 0, err
		}
		rest = data[s.writing.n:] // after an error, drain meets it again
	}
	if len(rest) > 0 {
		s.backlog = append(s.backlog, append([]byte(nil), rest...))
		s.count(int64(len(rest)))
		if !s.draining {
			s.draining = true
			go s.drain()
		}
	}
	return len(data), nil
}

func (s *socket) count(bytes int64) {
	s.waiting.Add(bytes)
	s.unsent.Add(bytes)
}

func (s *socket) drain() {
	for {
		s.mu.Lock()
		backlog, bytes := s.backlog, s.waiting.Load()
		s.backlog, s.draining = nil, bytes > 0
		s.mu.Unlock()
		if bytes == 0 {
			return
		}
		if _, err := backlog.WriteTo(s.TCPConn); err != nil {
			s.close()
		}
		s.count(-bytes)
	}
}
