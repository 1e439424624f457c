package eager

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These system calls don't block, so they are raw: an ordinary one would wake the runtime's monitor thread.

func readNow(fd uintptr, buffer []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, fd, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), unix.MSG_DONTWAIT, 0, 0)
	return result(n, errno)
}

func writeNow(fd uintptr, data []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_NOSIGNAL|unix.MSG_DONTWAIT, 0, 0)
	return result(n, errno)
}

func result(n uintptr, errno unix.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// giveUpWhenUnacknowledged ends a connection across a dead path, which TCP would retry ever more rarely:
// a new dial finds a healed path sooner.
func giveUpWhenUnacknowledged(fd uintptr, patience time.Duration) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(patience.Milliseconds()))
}
