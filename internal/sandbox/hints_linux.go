package sandbox

import (
	"os"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// giveWay lets any thread that waits for this core run first. The kernel would keep it waiting for up to 3 ms,
// at each of a call's hops.
func giveWay() { _, _, _ = syscall.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }

// runInBackground asks for the longest time slices, so that any thread that wakes goes first. Unlike a low priority,
// that leaves the process its share of a busy machine. Kernels before 6.12 only stop it from interrupting others.
func runInBackground() {
	threads, _ := procfs.AllThreads(os.Getpid()) // later ones inherit it
	for _, thread := range threads {
		_ = unix.SchedSetAttr(thread.PID, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Runtime: uint64(100 * time.Millisecond)}, 0)
	}
}

// namelessFile makes a file in memory. The system would drop the pages of one on a disk, and read them again unchecked.
func namelessFile() (*os.File, error) {
	fd, err := unix.MemfdCreate("image", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), "image"), nil
}
