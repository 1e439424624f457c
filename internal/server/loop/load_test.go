package loop

import (
	"testing"
	"time"

	"tagalong/internal/crew"
)

func TestALoopIsBusyOnlyWhileItsWorkLastinglyTakesMuchOfACore(t *testing.T) {
	const µs = time.Microsecond
	var l load
	var now, handedOver, used time.Duration
	for _, step := range []struct {
		what               string
		lasts              time.Duration
		turns, beside, cpu time.Duration // of each millisecond
		last, most         crew.Load
	}{
		{"a usual edge on a slow machine", time.Second, 550 * µs, 0, 600 * µs, crew.Calm, crew.Calm},
		{"a stall", loadPeriod, 1000 * µs, 0, 1000 * µs, crew.Calm, crew.Calm},
		{"a host that steals half", time.Second, 1000 * µs, 0, 600 * µs, crew.Calm, crew.Calm},
		{"a collection", time.Second, 550 * µs, 0, 2000 * µs, crew.Calm, crew.Calm},
		{"a neighbour's cell too", 4 * loadPeriod, 950 * µs, 0, 1000 * µs, crew.Busy, crew.Busy},
		{"the same, with half handed over", time.Second, 425 * µs, 425 * µs, 1000 * µs, crew.Busy, crew.Busy},
		{"a hot cell", time.Second, 600 * µs, 900 * µs, 1700 * µs, crew.Beyond, crew.Beyond},
		{"the usual, still with help", time.Second / 2, 400 * µs, 300 * µs, 800 * µs, crew.Calm, crew.Beyond},
	} {
		var level crew.Load
		for end := now + step.lasts; now < end; now += time.Millisecond {
			if handedOver, used = handedOver+step.beside, used+step.cpu; l.add(now, now+step.turns) {
				level = l.judge(now+step.turns, handedOver, used)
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
