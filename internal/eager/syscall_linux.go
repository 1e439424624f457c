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

func stampArrivals(fd uintptr) bool {
	return unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) == nil
}

func readStamped(fd uintptr, buffer []byte, arrived *int64) (int, error) {
	return receive(fd, nil, buffer, 0, arrived)
}

// receive fills two buffers, and gives the data's stamp or zero.
func receive(fd uintptr, first, second []byte, flags uintptr, arrived *int64) (int, error) {
	var control struct {
		unix.Cmsghdr
		stamp unix.Timespec
	}
	data := [2]unix.Iovec{{Base: unsafe.SliceData(first)}, {Base: unsafe.SliceData(second)}}
	data[0].SetLen(len(first))
	data[1].SetLen(len(second))
	message := unix.Msghdr{Iov: &data[0], Iovlen: 2, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	n, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, fd, uintptr(unsafe.Pointer(&message)), flags|unix.MSG_DONTWAIT)
	if errno == 0 && n > 0 {
		*arrived = control.stamp.Nano()
	}
	return result(n, errno)
}

func writeNow(fd uintptr, data []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, fd, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_NOSIGNAL|unix.MSG_DONTWAIT, 0, 0)
	return result(n, errno)
}

func closeNow(fd int) error {
	n, _, errno := unix.RawSyscall(unix.SYS_CLOSE, uintptr(fd), 0, 0)
	_, err := result(n, errno)
	return err
}

// AcceptOnData has a listening socket give a connection only once its first data has come, or a second has passed.
func AcceptOnData(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 1)
}

func result(n uintptr, errno unix.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// giveUpWhenUnacknowledged ends a connection across a dead path, which TCP would retry ever more rarely:
// a new dial finds a healed path sooner.
func giveUpWhenUnacknowledged(fd uintptr, timeout time.Duration) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

const pollHangUp = unix.POLLRDHUP
