package server

import (
	"time"

	"tagalong/internal/server/loop"
)

// pace ends a turn. It trades time for CPU, but only time that calls have to spare.
func (l *life) pace() {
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
