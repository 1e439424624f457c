package server

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"tagalong/internal/member"
)

// shares are the parts of a node's memory that its host hands out. The node and the API take theirs from the same budget.
type shares struct {
	store, sandbox int64
	modules        int64 // on Linux they stay in memory for as long as they are open
	queue          int64 // there are four: each lane's, in and out
}

func shareOut(self member.Profile) shares {
	spare := self.SpareBytes()
	return shares{store: self.CacheBytes() / 8, sandbox: int64(self.MemoryMiB) << 20 / 8, modules: spare / 3, queue: min(max(spare/64, 2<<20), 64<<20)}
}

const (
	// minHeapGrowth keeps a small heap from being collected many times a second.
	minHeapGrowth = 16 << 20
	// quickMarkBytes of heap are marked in less time than a call has to spare.
	quickMarkBytes = 48 << 20
	// burstBytes is how far large calls can take a node past the collector's limit between two looks.
	burstBytes = 52 << 20
	// programBytes is what is resident before anything is allocated, where the system doesn't say.
	programBytes = 24 << 20
	// smallBytes is the largest budget that has no room for the unused parts of the program.
	smallBytes = 256 << 20
	// A node that has allocated under quietBytes in each of quietLooks seconds gives its garbage back to the system.
	quietBytes = 256 << 10
	quietLooks = 3
	// That marks the whole heap, a fifth of a second for 100,000 resident groups, so it must give back this much and an eighth of the heap.
	leastSpare = 1 << 20
)

// keepToBudget sets the process's cores, and steers the garbage collector once a second.
func (g *governor) keepToBudget(cores int) (stop func()) {
	runtime.GOMAXPROCS(threadsFor(cores, g.limits.CPU().WholeCores(runtime.NumCPU()), runtime.GOMAXPROCS(0)))
	if program, err := os.Executable(); err == nil && g.total <= smallBytes {
		mapSparingly(program)
	}
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for g.steer(); sleep(ctx, time.Second); {
			g.steer()
		}
	}()
	return stop
}

// threadsFor gives a node on a single core two threads. Go would let a compaction, the collector or a slow system call
// keep its only one for 10 ms, where the kernel soon lets a waking thread in.
func threadsFor(budget, cores, usual int) int {
	if cores == 1 {
		return 2
	}
	return min(budget, usual)
}

type governor struct {
	total, store   int64
	allocated      int64 // since the start, at the last look
	limit, percent int64 // as the collector was last told
	quietFor       int   // looks since the node was last busy

	huge      hugePages
	limits    limits
	admitting chan struct{} // holds the compiler that is next to start
	// The bytes that are set aside for the running compilers, and those that they hold.
	compilers, compiling atomic.Int64
}

func newGovernor(self member.Profile, limits limits) *governor {
	return &governor{total: int64(self.MemoryMiB) << 20, store: shareOut(self).store, limits: limits, admitting: make(chan struct{}, 1)}
}

// outsideGo is what Go doesn't count: the program, compiled functions and their memories, the compilers, and with cgo Pebble's cache.
func (g *governor) outsideGo(inGo int64) int64 {
	if resident, known := residentBytes(); known {
		return max(resident-inGo, programBytes) + g.compilers.Load()
	}
	return programBytes + g.store + g.compilers.Load()
}

func (g *governor) steer() {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	value := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	live, allocated, inGo := value(0), value(1)-g.allocated, value(2)-value(3)
	g.allocated += allocated

	outside := g.outsideGo(inGo)
	// Some is kept back for what grows between two looks. A limit at the live heap would only burn CPU.
	if limit := max(g.total-max(g.total/8, min(g.total/5, burstBytes))-outside, live+live/8+8<<20); moved(&g.limit, limit, 256) {
		debug.SetMemoryLimit(limit)
	}
	if percent := 100 * heapGrowth(live, allocated, g.total) / max(live, 4<<20); moved(&g.percent, percent, 8) {
		debug.SetGCPercent(int(percent))
	}

	// Huge pages take back what has been released, so that must be little.
	released := value(3)
	g.huge.follow(inGo, released < inGo/8 && inGo+outside < g.total*5/8 && allocated > quietBytes)

	if g.quietFor++; allocated > quietBytes {
		g.quietFor = 0
	} else if spare := value(4) + value(5) - live; g.quietFor >= quietLooks && spare > max(leastSpare, live/8) {
		g.quietFor = 0
		debug.FreeOSMemory()
	}
}

// heapGrowth is the garbage that may gather between collections. Where the budget allows, that is a second's at least.
// A large heap gets more, since its mark takes every idle core for long enough to make calls late.
func heapGrowth(live, allocatedEachSecond, total int64) int64 {
	return max(minHeapGrowth, live, min(allocatedEachSecond, total/8), min(4*(live-quickMarkBytes), total/4))
}

// moved updates a setting that is off by more than one part in so many. Each change stops every goroutine.
func moved(setting *int64, to, parts int64) bool {
	if max(to-*setting, *setting-to) <= to/parts {
		return false
	}
	*setting = to
	return true
}

func residentBytes() (bytes int64, known bool) {
	self, err := procfs.Self()
	if err != nil {
		return 0, false
	}
	statm, err := self.Statm()
	return int64(statm.ResidentBytes()), err == nil
}
