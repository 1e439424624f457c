package replay

import (
	"os"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"
)

const (
	callsPerThread = 1500 // a second; a fifth of what one can do, since a collection may take half of them
	fewestThreads  = 4
	gcPercent      = 500
)

// keepQuiet has the process disturb the calls, and nodes on its machine, as little as it can until undo is called.
// Left alone, it would collect garbage every few seconds, on every idle core.
func keepQuiet(rate float64) (undo func()) {
	askShortTurns()
	runtime.GC()
	percent := debug.SetGCPercent(gcPercent)
	if os.Getenv("GOGC") != "" {
		debug.SetGCPercent(percent)
	}
	threads := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(min(threads, max(fewestThreads, int(rate/callsPerThread))))
	return func() {
		debug.SetGCPercent(percent)
		runtime.GOMAXPROCS(threads)
	}
}

func processCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
