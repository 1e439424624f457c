package server

import (
	"time"

	"tagalong/internal/server/loop"
)

// A node is short of CPU from the first of these shares of what it may use, until the second. Pacing saves a sixth at most,
// so it can't bring about its own end, nor its end a new start. journal/decisions/call-cost/pace-only-when-short.md
const shortFrom, shortUntil = 0.9, 0.7

const (
	shortagePeriod = 2 * time.Second // a reading takes about half a millisecond
	// leastPacedTurns in that time are fewer than any loop takes that has events to gather.
	leastPacedTurns = 200
)

// followShortage keeps l.short. It goes by the cores' idle time, which shows the machine's other processes, and what its host steals.
func (l *life) followShortage() {
	var before cpuUse
	for turns := l.turnsEnded.Load(); sleep(l.ctx, shortagePeriod); turns = l.turnsEnded.Load() {
		var after cpuUse
		if l.turnsEnded.Load()-turns >= leastPacedTurns { // a machine may have a thousand idle nodes
			after = l.readCPU()
		}
		l.short.Store(after.shortSince(before, l.short.Load()))
		before = after
	}
}

// shortSince reports whether the node is short of CPU, given whether it was.
func (u cpuUse) shortSince(before cpuUse, was bool) bool {
	if !u.known() || !before.known() {
		return false
	}
	elapsed := u.at - before.at
	used := 1 - float64(u.idle-before.idle)/float64(elapsed)/float64(u.cores)
	if u.quota.Cores < float64(u.cores) {
		used = max(used, 1-u.quota.Unused(before.quota, elapsed)/u.quota.Cores)
	}
	return used > shortFrom || was && used > shortUntil
}

// pace ends a turn. It trades time for CPU, but only while that is short, and only time that calls have to spare.
func (l *life) pace() {
	if !l.short.Load() {
		l.node.SetPace(l.loop.Pace(0, 0, 0))
		return
	}
	until := loop.Now()
	if !l.node.SkipsGap() {
		until += l.api.TimeToSpare(l.node.Allowance() - l.node.Unread())
	}
	l.node.SetPace(l.loop.Pace(l.node.Gap(), l.node.ClientGap(), until))
}

// watchDisk has the end of a sync wake even a paced loop, since a write would wait for the pace once more at each replica.
func (l *life) watchDisk(fd int, _ time.Duration, ready func()) (forget func(), err error) {
	return l.loop.Watch(fd, loop.Urgent, ready)
}
