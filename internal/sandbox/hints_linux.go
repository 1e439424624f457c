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

// fileInMemory is for a node whose disk has no room for a copy.
func fileInMemory() (*os.File, error) {
	fd, err := unix.MemfdCreate("image", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), "image"), nil
}

// namelessFile makes a file on a folder's disk that no path has ever led to.
func namelessFile(dir string) (*os.File, error) {
	// A tmpfs is memory too, but one that is full would end the process when a hole of the mapped file is read.
	if fs := new(unix.Statfs_t); unix.Statfs(dir, fs) == nil && fs.Type == unix.TMPFS_MAGIC {
		return fileInMemory()
	}
	return os.OpenFile(dir, os.O_RDWR|os.O_EXCL|unix.O_TMPFILE, 0o400)
}
