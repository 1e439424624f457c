package loop

import (
	"testing"
	"time"

	"tagalong/internal/crew"
)

func TestALoopIsBusyOnlyWhileItsWorkLastinglyTakesMuchOfACore(t *testing.T) {
	const µs = time.Microsecond
	var l load
	var now, handedOver time.Duration
	for _, step := range []struct {
		what          string
		lasts         time.Duration
		turns, beside time.Duration // of each millisecond
		last, most    crew.Load
	}{
		{"a usual edge on a slow machine", time.Second, 350 * µs, 0, crew.Calm, crew.Calm},
		{"a stall", loadPeriod, 1000 * µs, 0, crew.Calm, crew.Calm},
		{"the usual again", time.Second, 350 * µs, 0, crew.Calm, crew.Calm},
		{"a neighbour's cell too", 3 * loadPeriod, 900 * µs, 0, crew.Busy, crew.Busy},
		{"the same, with half handed over", time.Second, 400 * µs, 400 * µs, crew.Busy, crew.Busy},
		{"a hot cell", time.Second, 500 * µs, 700 * µs, crew.Pressed, crew.Pressed},
		{"the usual, still with help", time.Second / 2, 250 * µs, 150 * µs, crew.Calm, crew.Pressed},
	} {
		var level crew.Load
		for end := now + step.lasts; now < end; now += time.Millisecond {
			if handedOver += step.beside; l.add(now, now+step.turns) {
				level = l.judge(now+step.turns, handedOver)
			}
			if level > step.most {
				t.Fatalf("%s: the load is %v", step.what, level)
			}
		}
		if level != step.last {
			t.Fatalf("%s: the load ends as %v", step.what, level)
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
