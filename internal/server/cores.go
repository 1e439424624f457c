package server

import (
	"runtime"
	"time"

	"tagalong/internal/server/cgroup"
	"tagalong/internal/server/loop"
)

// sparePeriod is many of the 10 ms in which the system counts idle time, and a few of the 100 ms for which it usually grants a quota.
const sparePeriod = 300 * time.Millisecond

// followCores tells a busy loop's crew how many cores it has, and how much of them is spare.
// Both may change at any time, but the process gets no more threads than it began with.
func (l *life) followCores() {
	crew := &l.loop.Crew
	for {
		crew.SetCores(l.cores() - 1)
		select {
		case <-l.ctx.Done():
			return
		case <-l.loop.Busy():
		}
		if before := l.readCPU(); before.known() && !racing && sleep(l.ctx, sparePeriod) {
			if after := l.readCPU(); after.known() {
				crew.SetSpare(after.spareSince(before, after.at-before.at))
			}
		}
	}
}

func (l *life) cores() int {
	return l.cfg.governor.limits.CPU().WholeCores(min(runtime.GOMAXPROCS(0), allowedCores()))
}

// cpuUse is a reading of some running totals.
type cpuUse struct {
	at, idle, crew time.Duration
	cores          int // that the node may run on, and whose idle time it is
	quota          cgroup.Quota
}

func (l *life) readCPU() cpuUse {
	return cpuUse{loop.Now(), idleTime(), l.loop.Crew.Worked(), allowedCores(), l.cfg.governor.limits.CPU()}
}

func (u cpuUse) known() bool { return u.idle > 0 }

// spareSince is the cores that the crew has had or could have. Idle ones count only within the quota: past that the whole process is stopped for a while.
func (u cpuUse) spareSince(before cpuUse, elapsed time.Duration) float64 {
	cores := func(d time.Duration) float64 { return float64(d) / float64(elapsed) }
	return min(cores(u.idle-before.idle), u.quota.Unused(before.quota, elapsed)) + cores(u.crew-before.crew)
}
