package eager

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Linux delays an acknowledgement for up to 40 ms, so that it can ride on data, with two exceptions that each cost a packet.
// One is a read that takes the last of two small segments. So a socket may keep the last byte that has been read from it.
// The other follows a delay that has run out. See journal/decisions/call-cost/bare-acknowledgements.md.

// mostPinnedBytes bounds what a kept byte holds on to: the kernel joins segments in one buffer, and frees that only as a whole.
const mostPinnedBytes = 8 << 10

// SpareAcks has reads of a detached connection cause no acknowledgement. No Read may be under way.
func (s *Conn) SpareAcks() { s.sparing = true }

// Acknowledge lets the kernel acknowledge what has been read. It is for the connection's reader.
func (s *Conn) Acknowledge() { _ = s.Control(s.dropKeptByte) }

// DelayAcks has the kernel delay acknowledgements again, after a delay has run out.
func (s *Conn) DelayAcks() {
	_ = s.Control(func(fd uintptr) { setOption(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) })
}

func (s *Conn) readSparing(fd uintptr, buffer []byte) (int, error) {
	kept := s.kept
	n, err := receive(fd, s.scrap[:kept], buffer, unix.MSG_PEEK, &s.arrived)
	switch n {
	case 0:
		return 0, err
	case kept: // nothing is new, unless the stream has ended
		s.dropKeptByte(fd)
		return s.readSparing(fd, buffer)
	}
	keep := 1
	if s.pinned += n; s.pinned > mostPinnedBytes {
		keep = 0
	}
	s.take(fd, buffer[:n-kept-keep], keep)
	return n - kept, nil
}

func (s *Conn) dropKeptByte(fd uintptr) {
	if s.kept > 0 {
		s.take(fd, nil, 0)
	}
}

// take removes the kept byte and what was read behind it. The socket is then readable only once it has more than it now keeps.
func (s *Conn) take(fd uintptr, read []byte, keep int) {
	_, _ = receive(fd, s.scrap[:s.kept], read, unix.MSG_TRUNC, new(int64))
	if keep != s.kept {
		setOption(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, int32(keep+1))
	}
	if s.kept = keep; keep == 0 {
		s.pinned = 0
	}
}

func setOption(fd, level, name uintptr, value int32) {
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, level, name, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
}
