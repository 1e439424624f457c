package sandbox

import (
	"runtime"
	"sync"
	"time"
)

// Go polls the network only from an idle processor, so with a guest on each, a call could wait 10 ms to be read.
// A node therefore takes one more processor while guests have them all, and the kernel shares the cores.
// Under a quota it leaves a core to its loop instead, since using more would stop the whole process until the next period. journal/late-lists.md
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

// extraProcessor is the process's. It is kept for a while, since each change stops the world.
var extraProcessor struct {
	sync.Mutex
	release *time.Timer
}

func needExtraProcessor() {
	const keptFor = 2 * time.Second
	p := &extraProcessor
	p.Lock()
	defer p.Unlock()
	if p.release != nil && p.release.Stop() {
		p.release.Reset(keptFor)
		return
	}
	runtime.GOMAXPROCS(cores() + 1)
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
