package server

import (
	"runtime"
	"time"
)

// sparePeriod is many of the 10 ms in which the system counts idle time.
const sparePeriod = 300 * time.Millisecond

// followCores tells a busy loop's crew how many cores it has, and how much of them is spare. Both may change at any time.
func (l *life) followCores() {
	crew := &l.loop.Crew
	for {
		crew.SetCores(min(runtime.GOMAXPROCS(0), allowedCores()) - 1)
		select {
		case <-l.ctx.Done():
			return
		case <-l.loop.Busy():
		}
		began, worked := time.Now(), crew.Worked()
		if before, known := idleTime(); known && sleep(l.ctx, sparePeriod) {
			if after, known := idleTime(); known {
				crew.SetSpare(float64(after-before+crew.Worked()-worked) / float64(time.Since(began)))
			}
		}
	}
}
