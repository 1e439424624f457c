package bench

import (
	"errors"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// cores are those of the nodes.
type cores struct{ set unix.CPUSet }

// divideCores sets the first n of this process's cores aside for the nodes, and moves it to the rest if there are any.
func divideCores(n int) (nodes cores, _ error) {
	var own unix.CPUSet
	if err := unix.SchedGetaffinity(0, &own); err != nil {
		return nodes, err
	}
	for core := 0; nodes.set.Count() < n && own.Count() > 0; core++ {
		if own.IsSet(core) {
			own.Clear(core)
			nodes.set.Set(core)
		}
	}
	if own.Count() == 0 {
		return nodes, nil
	}
	return nodes, cores{own}.confine(os.Getpid())
}

// confine keeps a process on the cores. The second pass catches threads that began during the first.
func (c cores) confine(pid int) error {
	for range 2 {
		threads, err := procfs.AllThreads(pid)
		if err != nil {
			return err
		}
		for _, thread := range threads {
			if err := unix.SchedSetaffinity(thread.PID, &c.set); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}

// sleepUntil is more punctual than time.Sleep, which can be a millisecond late.
func sleepUntil(at time.Time) {
	for wait := time.Until(at); wait > 0; wait = time.Until(at) {
		span := unix.NsecToTimespec(int64(wait))
		_ = unix.Nanosleep(&span, nil) // a signal ends it early
	}
}
