package eager

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Detach takes an open connection out of Go's poller, so that its data wakes nobody. Nothing else may be using it,
// and ReadWith must come before the next Read.
func (s *Conn) Detach() (err error) {
	var fd int
	failure := s.raw.Control(func(original uintptr) { fd, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(failure, err); err != nil {
		return err
	}
	_ = s.TCPConn.Close()
	_ = unix.SetNonblock(fd, false) // or NewFile would put it back
	file := os.NewFile(uintptr(fd), "socket")
	s.raw, _ = file.SyscallConn() // fails only for a nil file
	s.sink = detached{file, s.raw}
	return nil
}

type detached struct {
	*os.File
	raw syscall.RawConn
}

func (d detached) Close() error {
	_ = d.raw.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_RDWR) }) // frees a thread that waits to write
	return d.File.Close()
}
