package server

import (
	"testing"
	"time"

	"tagalong/internal/crew"
)

func TestThreadsDoNotKeepThemselvesWanted(t *testing.T) {
	for _, c := range []struct {
		alone, threaded crew.Load
		least, most     float64 // of the time with threads
	}{{crew.Calm, crew.Busy, 0, 0}, {crew.Busy, crew.Busy, 0.7, 1}, {crew.Busy, crew.Beyond, 1, 1}} {
		const step, steps = 10 * time.Millisecond, 1000
		var workers crew.Crew
		var until loan
		workers.SetCores(3)
		workers.SetLoad(crew.Beyond) // by a burst
		with, lastWith := 0, time.Duration(0)
		for i := range 2 * steps {
			now := time.Hour + time.Duration(i)*step
			if until.renew(now, &workers) {
				lastWith, with = now, with+i/steps
			}
			if workers.SetLoad(c.alone); now-lastWith < settleFor/2 { // the load is a moving mean
				workers.SetLoad(c.threaded)
			}
		}
		if share := float64(with) / steps; share < c.least || share > c.most {
			t.Errorf("%+v: lanes had threads for %.2f of the time", c, share)
		}
	}
}
