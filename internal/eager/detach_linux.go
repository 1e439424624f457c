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
	failure := s.raw.Control(func(original uintptr) { fd, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(failure, err); err != nil {
		return err
	}
	_ = s.TCPConn.Close()
	_ = unix.SetNonblock(fd, false) // or NewFile would put it back
	s.detached = os.NewFile(uintptr(fd), "socket")
	s.raw, _ = s.detached.SyscallConn() // fails only for a nil file
	return nil
}

// attach undoes Detach.
func (s *Conn) attach() error {
	s.handle.Lock()
	defer s.handle.Unlock()
	conn, err := net.FileConn(s.detached)
	if err != nil {
		return err
	}
	_ = s.detached.Close()
	s.TCPConn, s.detached = conn.(*net.TCPConn), nil
	s.raw, err = s.SyscallConn()
	return err
}
