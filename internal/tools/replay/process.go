package replay

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"tagalong/internal/server/cgroup"
)

const (
	callsPerThread = 1500 // a second; a fifth of what one can do, since a collection may take half of them
	fewestThreads  = 4
	heapGrowth     = 6 // between collections, at least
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
	for room := roomForGarbage(); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if metrics.Read(heap); heap[0].Value.Uint64() > max(heapGrowth*(heap[1].Value.Uint64()+heap[2].Value.Uint64()), room) {
			runtime.GC()
		}
	}
}

// roomForGarbage lets all parts on a machine fill half of its memory. A collection stops each of a crowd's goroutines to help, and so makes a third of a second's calls late.
func roomForGarbage() uint64 {
	system, _ := procfs.NewDefaultFS()
	memory, err := system.Meminfo()
	if err != nil || memory.MemAvailableBytes == nil {
		return 0
	}
	room := *memory.MemAvailableBytes
	if limit := cgroup.Own().MemoryBytes(); limit > 0 {
		room = min(room, uint64(limit))
	}
	return room / 2 / mostParts
}

func processCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
