package eager

import (
	"errors"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// Detach takes an open connection out of Go's poller, so that its data wakes nobody. Nothing else may be reading or writing it,
// and Expect must come before the next Read.
func (s *Conn) Detach() (err error) {
	s.handle.Lock()
	defer s.handle.Unlock()
	var fd int
	failure := s.Control(func(original uintptr) { fd, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(failure, err); err != nil {
		return err
	}
	_ = s.TCPConn.Close()
	s.attached, s.own.fd = nil, fd
	return nil
}

// attach undoes Detach.
func (s *Conn) attach() error {
	s.handle.Lock()
	defer s.handle.Unlock()
	fd := s.own.take()
	if fd < 0 {
		return net.ErrClosed
	}
	file := os.NewFile(uintptr(fd), "socket")
	defer func() { _ = file.Close() }()
	conn, err := net.FileConn(file)
	if err != nil {
		return err
	}
	s.TCPConn = conn.(*net.TCPConn)
	s.attached, err = s.newAttachment()
	return err
}
