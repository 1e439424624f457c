package loop

import (
	"testing"
	"time"
)

func TestALoopIsBusyOnlyWhileItsTurnsLastinglyTakeMuchOfItsTime(t *testing.T) {
	var l load
	var now time.Duration
	for _, step := range []struct {
		what         string
		lasts, turns time.Duration // of each millisecond
		busy         bool
	}{
		{"a usual edge", time.Second, 200 * time.Microsecond, false},
		{"a burst", 10 * time.Millisecond, time.Millisecond, false},
		{"a little more than usual", time.Second, 300 * time.Microsecond, false},
		{"a busy cell", 2 * loadPeriod, 600 * time.Microsecond, true},
		{"the same, with half handed over", time.Second, 300 * time.Microsecond, true},
		{"its end", 2 * loadPeriod, 100 * time.Microsecond, false},
	} {
		changes, was := 0, l.busy
		for end := now + step.lasts; now < end; now += time.Millisecond {
			if l.add(now, now+step.turns) {
				changes++
			}
		}
		if l.busy != step.busy || changes > 1 || (changes == 1) != (was != step.busy) {
			t.Fatalf("%s: busy is %v, after %d changes", step.what, l.busy, changes)
		}
	}
}

func TestWakeNeverLendsItsCaller(t *testing.T) {
	l := started(t, never)
	returned, ran := make(chan struct{}), make(chan struct{})
	l.Queue(func() { <-returned; close(ran) })
	l.Wake()
	close(returned)
	<-ran
}
