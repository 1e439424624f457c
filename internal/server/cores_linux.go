package server

import (
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// allowedCores is runtime.NumCPU as of now, and not of the start.
func allowedCores() int {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return runtime.NumCPU()
	}
	return allowed.Count()
}

// idleTime is how long those cores have had nothing to run, in all, and how long their host has kept them waiting. It is zero if unknown, as in some sandboxes.
func idleTime() (idle, stolen time.Duration) {
	var allowed unix.CPUSet
	system, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0
	}
	stat, _ := system.Stat()
	for core, times := range stat.CPU {
		if allowed.IsSet(int(core)) {
			idle += time.Duration((times.Idle + times.Iowait) * float64(time.Second))
			stolen += time.Duration(times.Steal * float64(time.Second))
		}
	}
	return idle, stolen
}
