package server

import (
	"time"

	"tagalong/internal/env"
	"tagalong/internal/server/loop"
)

// slowDisk stands in for a cheaper disk in a test cluster. It holds back the end of each sync on the loop's own timer.
type slowDisk struct {
	env.Disk
	loop  *loop.Loop
	least time.Duration
}

func slowed(disk env.Disk, l *loop.Loop, least time.Duration) env.Disk {
	if least == 0 {
		return disk
	}
	return slowDisk{disk, l, least}
}

// Sync wakes the loop once, as such a disk would, unless the real one is slower still.
func (d slowDisk) Sync(done func()) {
	due, awaited := loop.Now()+d.least, 2
	arrive := func() {
		if awaited--; awaited == 0 {
			d.loop.DeferUntil(loop.Never)
			done()
		}
	}
	d.loop.DeferUntil(due)
	d.loop.QueueAt(due, arrive)
	d.Disk.Sync(arrive)
}

// watchDisk lets a slowDisk keep the real one from waking the loop.
func (l *life) watchDisk(fd int, _ time.Duration, ready func()) (forget func(), err error) {
	return l.loop.Watch(fd, loop.Deferred, ready)
}
