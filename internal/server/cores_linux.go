package server

import (
	"runtime"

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
