package eager

import (
	"time"

	"golang.org/x/sys/unix"
)

func readNow(fd uintptr, buffer []byte) (int, error) {
	n, err := unix.Read(int(fd), buffer)
	return max(n, 0), err
}

func stampArrivals(uintptr) bool { return false }

func readStamped(fd uintptr, buffer []byte, _ *int64) (int, error) { return readNow(fd, buffer) }

func writeNow(fd uintptr, data []byte) (int, error) {
	n, err := unix.Write(int(fd), data)
	return max(n, 0), err
}

func closeNow(fd int) error { return unix.Close(fd) }

// AcceptOnData works on Linux alone.
func AcceptOnData(uintptr) {}

// giveUpWhenUnacknowledged ends a connection across a dead path, which TCP would retry ever more rarely.
func giveUpWhenUnacknowledged(fd uintptr, timeout time.Duration) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(timeout.Seconds()))
}

const pollHangUp = unix.POLLHUP
