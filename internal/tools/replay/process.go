package replay

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"tagalong/internal/server/cgroup"
)

const (
	callsPerThread = 1500 // a second; a fifth of what one can do, since a collection may take half of them
	burstThreads   = 4    // for a collection, or for news on thousands of sockets
	calmThreads    = 2    // each further one is woken to look for work, which costs more than the calls do
	heapGrowth     = 6    // between collections, at least
)

// keepQuiet has the process disturb the calls, and nodes on its machine, as little as it can until undo is called.
// Left alone, it would collect garbage every few seconds, on every idle core.
func (r *run) keepQuiet() (undo func()) {
	cores, rate := runtime.GOMAXPROCS(0), r.Rate/float64(r.Part.Of)
	burst := min(cores, max(burstThreads, int(rate/callsPerThread)))
	calm := burst
	if r.parts != nil && r.game != nil && r.game.ownSockets.Load() == 0 && os.Getenv("GOGC") == "" {
		var share float64
		for _, number := range r.game.numbers {
			share += r.game.world.AllCalls(number)
		}
		calm = min(burst, max(calmThreads, int(share*r.Rate/callsPerThread)))
	}
	askShortTurns()
	runtime.GC()
	percent := debug.SetGCPercent(-1)
	collecting, stop := context.WithCancel(context.Background())
	runtime.GOMAXPROCS(calm)
	var collector sync.WaitGroup
	if os.Getenv("GOGC") != "" {
		debug.SetGCPercent(percent)
	} else {
		collector.Go(func() { collect(collecting, calm, burst) })
	}
	return func() {
		stop()
		collector.Wait()
		debug.SetGCPercent(percent)
		runtime.GOMAXPROCS(cores)
	}
}

// collect starts each collection itself. One that the runtime starts has a goal, and to meet it holds up whoever allocates most, which is the lanes.
func collect(ctx context.Context, calm, burst int) {
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	for room := roomForGarbage(); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if metrics.Read(heap); heap[0].Value.Uint64() > max(heapGrowth*(heap[1].Value.Uint64()+heap[2].Value.Uint64()), room) {
			runtime.GOMAXPROCS(burst)
			runtime.GC()
			runtime.GOMAXPROCS(calm)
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
