package replay

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"syscall"
	"time"
)

const (
	callsPerThread = 1500 // a second; a fifth of what one can do, since a collection may take half of them
	fewestThreads  = 4
	heapGrowth     = 6 // between collections
)

// keepQuiet has the process disturb the calls, and nodes on its machine, as little as it can until undo is called.
// Left alone, it would collect garbage every few seconds, on every idle core.
func keepQuiet(rate float64) (undo func()) {
	askShortTurns()
	runtime.GC()
	percent := debug.SetGCPercent(-1)
	collecting, stop := context.WithCancel(context.Background())
	if os.Getenv("GOGC") != "" {
		debug.SetGCPercent(percent)
	} else {
		go collect(collecting)
	}
	threads := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(min(threads, max(fewestThreads, int(rate/callsPerThread))))
	return func() {
		stop()
		debug.SetGCPercent(percent)
		runtime.GOMAXPROCS(threads)
	}
}

// collect starts each collection itself. One that the runtime starts has a goal, and to meet it holds up whoever allocates most, which is the lanes.
func collect(ctx context.Context) {
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if metrics.Read(heap); heap[0].Value.Uint64() > heapGrowth*(heap[1].Value.Uint64()+heap[2].Value.Uint64()) {
			runtime.GC()
		}
	}
}

func processCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
