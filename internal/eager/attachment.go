package eager

import "syscall"

// An attachment is a socket's place in Go's poller. It holds the arguments and results of system calls, so that they allocate nothing.
type attachment struct {
	syscall.RawConn
	reading, writing transfer
	read, write      func(fd uintptr) bool
	readAside        func(fd uintptr) // beside a goroutine that waits to read
}

type transfer struct {
	buffer  []byte
	n       int
	failure error
}

func (s *Conn) newAttachment() (*attachment, error) {
	raw, err := s.SyscallConn()
	a := &attachment{RawConn: raw}
	a.readAside = func(fd uintptr) { a.reading.n, a.reading.failure = s.readFrom(fd, a.reading.buffer) }
	a.read = func(fd uintptr) bool {
		a.readAside(fd)
		return a.reading.failure != syscall.EAGAIN
	}
	a.write = func(fd uintptr) bool {
		a.writing.n, a.writing.failure = writeNow(fd, a.writing.buffer)
		return true
	}
	return a, err
}

// receive and send give the system call's failure apart from the error of a connection that is closed or past its deadline.
func (a *attachment) receive(buffer []byte, wait bool) (n int, failure, err error) {
	if a.reading = (transfer{buffer: buffer}); wait {
		err = a.Read(a.read)
	} else {
		err = a.Control(a.readAside)
	}
	a.reading.buffer = nil
	return a.reading.n, a.reading.failure, err
}

func (a *attachment) send(data []byte) (n int, failure, err error) {
	a.writing = transfer{buffer: data}
	err = a.Write(a.write)
	a.writing.buffer = nil
	return a.writing.n, a.writing.failure, err
}
