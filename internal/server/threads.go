package server

import (
	"tagalong/internal/crew"
	"tagalong/internal/env"
	"tagalong/internal/function"
	"tagalong/internal/server/store"
)

// journal/decisions/call-cost/lanes-on-threads.md has the figures behind these.
const (
	mostLanes = 4
	// mebibytesPerLane keeps a small node's shares of memory whole.
	mebibytesPerLane = 512
	// leastForked calls and messages take about half a millisecond, which a worker may wait for a core on a busy machine.
	leastForked = 96
)

// threads is a node's env.Threads: the loop's crew.
type threads struct {
	*life
	disks []*store.Lane
}

// newThreads gives a lane to each core but one, which sockets fill, or nil for one lane.
func (l *life) newThreads() env.Threads {
	lanes := min(mostLanes, l.cores()-1, l.cfg.Self.MemoryMiB/mebibytesPerLane)
	if lanes <= 1 {
		return nil
	}
	return threads{l, l.store.Lanes(lanes)}
}

func (t threads) Lanes() int                 { return len(t.disks) }
func (t threads) Disk(lane int) env.Disk     { return t.disks[lane] }
func (t threads) Runner(int) function.Runner { return t.runner }
func (t threads) Pays(events int) bool {
	return racing && events > 0 || events >= leastForked && t.loop.Crew.Needed(crew.Pressed)
}

func (t threads) Fork(step func(lane int)) {
	for _, disk := range t.disks {
		disk.Detach()
	}
	t.loop.Fork(len(t.disks), func(lane int) {
		step(lane)
		t.disks[lane].Flush()
	})
	for _, disk := range t.disks {
		disk.Attach()
	}
}
