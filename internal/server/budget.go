package server

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/prometheus/procfs"

	"tagalong/internal/member"
)

// shares are the parts of a node's memory that its host hands out. The node and the API take theirs from the same budget.
type shares struct {
	store, sandbox int64
	queue          int64 // there are four: each lane's, in and out
}

func shareOut(self member.Profile) shares {
	total := int64(self.MemoryMiB) << 20
	return shares{store: total / 8, sandbox: total / 8, queue: min(max(total/64, 2<<20), 64<<20)}
}

const (
	// minHeapGrowth keeps a small heap from being collected many times a second.
	minHeapGrowth = 16 << 20
	// programBytes is what is resident before anything is allocated, where the system doesn't say.
	programBytes = 24 << 20
)

// keepToBudget sets the process's cores, and keeps Go's memory limit at the part of the node's budget that is left
// by what Go doesn't count: the program, compiled functions and their memories, and with cgo Pebble's cache.
func keepToBudget(self member.Profile) (stop func()) {
	runtime.GOMAXPROCS(min(self.Cores, runtime.GOMAXPROCS(0)))
	total := int64(self.MemoryMiB) << 20
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	shares := shareOut(self)
	adjust := func() {
		metrics.Read(samples)
		live, inGo := int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64()-samples[2].Value.Uint64())
		outside := programBytes + shares.store
		if resident, known := residentBytes(); known {
			outside = max(resident-inGo, programBytes)
		}
		// An eighth is kept back for what grows between two looks. A limit at the live heap would only burn CPU.
		debug.SetMemoryLimit(max(total-total/8-outside, live+live/4+8<<20))
		debug.SetGCPercent(int(max(100, 100*minHeapGrowth/max(live, 4<<20))))
	}
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for adjust(); sleep(ctx, time.Second); {
			adjust()
		}
	}()
	return stop
}

func residentBytes() (bytes int64, known bool) {
	self, err := procfs.Self()
	if err != nil {
		return 0, false
	}
	statm, err := self.Statm()
	return int64(statm.ResidentBytes()), err == nil
}
