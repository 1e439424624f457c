package server

import (
	"runtime"
	"time"

	"tagalong/internal/server/cgroup"
	"tagalong/internal/server/loop"
)

// sparePeriod is many of the 10 ms in which the system counts idle time, and a few of the 100 ms for which it usually grants a quota.
const sparePeriod = 300 * time.Millisecond

// fullShare of a node's threads, or of its machine's cores, is as busy as they are kept by an overload in which calls are held back.
const fullShare = 0.7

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
		case <-l.roomAsked:
		}
		if before := l.readCPU(); before.known() && !racing && sleep(l.ctx, sparePeriod) {
			if after := l.readCPU(); after.known() {
				crew.SetSpare(after.spareSince(before, after.at-before.at))
				if l.roomyUntil.Store(0); after.roomySince(before, l.lanes()) {
					l.roomyUntil.Store(int64(after.at + 2*sparePeriod))
				}
			}
		}
	}
}

// HasIdleCores reports whether the node was lately seen to have time to spare. It looks only while it is asked.
func (l *life) HasIdleCores() bool {
	select {
	case l.roomAsked <- struct{}{}:
	default:
	}
	return loop.Now() < time.Duration(l.roomyUntil.Load())
}

func (l *life) cores() int {
	return l.cfg.governor.limits.CPU().WholeCores(min(runtime.GOMAXPROCS(0), allowedCores()))
}

// cpuUse is a reading of some running totals.
type cpuUse struct {
	at, idle, stolen time.Duration
	own, crew        time.Duration
	cores            int // that the node may run on, and whose idle time it is
	quota            cgroup.Quota
}

func (l *life) readCPU() cpuUse {
	idle, stolen := idleTime()
	return cpuUse{loop.Now(), idle, stolen, loop.UsedCPU(), l.loop.Crew.Worked(), allowedCores(), l.cfg.governor.limits.CPU()}
}

func (u cpuUse) known() bool { return u.idle > 0 }

// spareSince is the cores that the crew has had or could have. Idle ones count only within the quota: past that the whole process is stopped for a while.
func (u cpuUse) spareSince(before cpuUse, elapsed time.Duration) float64 {
	cores := func(d time.Duration) float64 { return float64(d) / float64(elapsed) }
	return min(cores(u.idle-before.idle), u.quota.Unused(before.quota, elapsed)) + cores(u.crew-before.crew)
}

// roomySince reports whether neither the machine, the quota nor the node's own threads have been full.
// Stolen time is no load: a host takes most of it as cores wake, so fuller turns win it back.
func (u cpuUse) roomySince(before cpuUse, lanes int) bool {
	elapsed, threads := u.at-before.at, 1
	if lanes > 1 {
		threads += lanes
	}
	cores := func(d time.Duration) float64 { return float64(d) / float64(elapsed) }
	return cores(u.own-before.own) < fullShare*float64(threads) &&
		cores(u.idle-before.idle+u.stolen-before.stolen) > (1-fullShare)*float64(u.cores) &&
		u.quota.Unused(before.quota, elapsed) >= (1-fullShare)*u.quota.Cores
}
