package sandbox

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Go polls the network only from an idle processor, and has no priorities. So once guests, the collector and a compaction have them all, a call waits 10 ms to be read.
// A node therefore takes one more processor for each worker while half of those are in use, and the kernel shares the cores.
// Under a quota it leaves a core to its loop instead, since using more would stop the whole process until the next period. journal/decisions/functions/dear-methods.md
var (
	quota = runtime.GOMAXPROCS(0) // as the process starts, Go sets it to the quota, or else to the machine's cores
	cores = sync.OnceValue(func() int { return runtime.GOMAXPROCS(0) })
)

func usualWorkers() (workers int, takeLastCore bool) {
	if quota == runtime.NumCPU() || quota > cores() {
		return min(cores(), quota), true
	}
	return max(1, cores()-1), false
}

// coresForLightCalls is how many the workers leave alone while such calls are frequent.
func coresForLightCalls(cores int) int { return (cores + 1) / 4 }

// traffic tells whether calls come at over 50 a second. One goroutine may note them while others ask.
type traffic struct{ until atomic.Int64 }

const trafficGap, trafficMemory = 20 * time.Millisecond, 400 * time.Millisecond

func (t *traffic) note(now time.Duration) {
	if until := time.Duration(t.until.Load()); until < now+trafficMemory {
		t.until.Store(int64(max(until, now) + trafficGap))
	}
}

func (t *traffic) frequent(now time.Duration) bool {
	return time.Duration(t.until.Load()) > now+trafficMemory/4
}

// extraProcessors are the process's. They are kept for a while, since each change stops the world.
var extraProcessors struct {
	sync.Mutex
	release *time.Timer
}

func needProcessors(extra int) {
	const keptFor = 10 * time.Second
	p := &extraProcessors
	p.Lock()
	defer p.Unlock()
	if p.release != nil && p.release.Stop() {
		p.release.Reset(keptFor)
		return
	}
	runtime.GOMAXPROCS(cores() + extra)
	var release *time.Timer
	release = time.AfterFunc(keptFor, func() {
		p.Lock()
		defer p.Unlock()
		if p.release == release {
			runtime.GOMAXPROCS(cores())
		}
	})
	p.release = release
}
