package loop

import (
	"testing"
	"time"

	"tagalong/internal/crew"
)

func TestALoopIsBusyOnlyWhileItsTurnsLastinglyTakeMuchOfItsTime(t *testing.T) {
	var l load
	var now time.Duration
	for _, step := range []struct {
		what         string
		lasts, turns time.Duration // of each millisecond
		level        crew.Load
	}{
		{"a usual edge", time.Second, 200 * time.Microsecond, crew.Calm},
		{"a burst", 10 * time.Millisecond, time.Millisecond, crew.Calm},
		{"a little more than usual", time.Second, 300 * time.Microsecond, crew.Calm},
		{"a busy cell", 2 * loadPeriod, 600 * time.Microsecond, crew.Busy},
		{"the same, with half handed over", time.Second, 300 * time.Microsecond, crew.Busy},
		{"a hot cell", time.Second, 800 * time.Microsecond, crew.Pressed},
		{"the same, with its guests handed over", time.Second, 400 * time.Microsecond, crew.Pressed},
		{"a busy cell again", time.Second, 300 * time.Microsecond, crew.Busy},
		{"its end", 3 * loadPeriod, 100 * time.Microsecond, crew.Calm},
	} {
		changes, was := 0, l.level
		for end := now + step.lasts; now < end; now += time.Millisecond {
			if l.add(now, now+step.turns) {
				changes++
			}
		}
		if l.level != step.level || changes > 1 || (changes == 1) != (was != step.level) {
			t.Fatalf("%s: the load is %v, after %d changes", step.what, l.level, changes)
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
