package stage

import (
	"os"
	"strconv"
	"syscall"
)

// Each area's tests take every core, and go test runs all areas at once, beside tests of real clusters that must keep time.
// So the simulator yields to them. Linux has a priority for each thread, which new threads inherit.
func init() {
	const niceness = 10
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, id); err == nil && 20-priority < niceness {
			_ = syscall.Setpriority(syscall.PRIO_PROCESS, id, niceness)
		}
	}
}
