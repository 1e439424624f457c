package server

import (
	"time"

	"tagalong/internal/member"
	"tagalong/internal/server/loop"
)

// paceGap is how long a busy edge lets calls and frames gather. One of 1 ms gains nothing: see journal/paced-turns.md.
const paceGap = 2 * time.Millisecond

// pace ends a turn. It trades time for CPU, but only time that calls have to spare: none does that has come as far as a regional.
func (l *life) pace() {
	var gap time.Duration
	if l.cfg.Self.Kind == member.Edge {
		gap = paceGap
	}
	if !l.loop.Pace(gap, loop.Now()+l.api.TimeToSpare()) {
		gap = 0
	}
	l.node.SetPace(gap)
}

// watchDisk has the end of a sync wake even a paced loop, since a write would wait for the pace once more at each replica.
func (l *life) watchDisk(fd int, _ time.Duration, ready func()) (forget func(), err error) {
	return l.loop.Watch(fd, loop.Urgent, ready)
}
