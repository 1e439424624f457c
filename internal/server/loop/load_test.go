package loop

import (
	"testing"
	"time"
)

func TestALoopIsBusyOnlyWhileOneCoreCanNotKeepUp(t *testing.T) {
	const µs = time.Microsecond
	var l load
	var now, handedOver, used time.Duration
	for _, step := range []struct {
		what               string
		lasts, every       time.Duration
		turn, beside, cpu  time.Duration // each time
		atLast, throughout bool
	}{
		{"a usual edge on a slow machine", time.Second, 500 * µs, 250 * µs, 0, 300 * µs, false, true},
		{"a full core, in short turns", time.Second, 400 * µs, 380 * µs, 0, 400 * µs, false, true},
		{"one long turn", 50_000 * µs, 50_000 * µs, 50_000 * µs, 0, 50_000 * µs, false, true},
		{"a host that steals half", time.Second, 2000 * µs, 2000 * µs, 0, 1100 * µs, false, true},
		{"a collection", time.Second, 1500 * µs, 700 * µs, 0, 4000 * µs, false, true},
		{"a neighbour's cell too", 3 * loadPeriod, 1000 * µs, 980 * µs, 0, 1000 * µs, true, false},
		{"a hot cell, with help", 5 * time.Second, 100 * µs, 60 * µs, 90 * µs, 170 * µs, true, true},
		{"a load that only its help makes large", time.Second, 100 * µs, 50 * µs, 60 * µs, 130 * µs, false, false},
		{"the same, with that cost still there", 5 * time.Second, 100 * µs, 50 * µs, 60 * µs, 130 * µs, false, true},
	} {
		busy := false
		for end := now + step.lasts; now < end; now += step.every {
			if handedOver, used = handedOver+step.beside, used+step.cpu; !l.add(now, now+step.turn) {
				continue
			}
			if busy = l.judge(now+step.turn, handedOver, used); step.throughout && busy != step.atLast {
				t.Fatalf("%s: for a time, busy is %v", step.what, busy)
			}
		}
		if busy != step.atLast {
			t.Fatalf("%s: busy ends as %v", step.what, busy)
		}
	}
}

// Help shortens the turns that called for it, and here doesn't raise the load enough to keep itself.
func TestALoopJustPastOneCoreHasHelpNearlyAlways(t *testing.T) {
	const µs, lasts = time.Microsecond, 10 * time.Second
	var l load
	var handedOver, used, helped time.Duration
	for now, busy := time.Duration(0), false; now < lasts; {
		every, turn, beside := 1000*µs, 1000*µs, time.Duration(0)
		if busy {
			every, turn, beside = 100*µs, 50*µs, 60*µs
			helped += every
		}
		if handedOver, used = handedOver+beside, used+turn+beside; l.add(now, now+turn) {
			busy = l.judge(now+turn, handedOver, used)
		}
		now += every
	}
	if helped < lasts*9/10 {
		t.Errorf("it had help for %v of %v", helped, lasts)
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

func TestALoopThatIsBracedKeepsItsHelpForAWhile(t *testing.T) {
	var l Loop
	l.Brace()
	now := Now()
	if !l.Crew.Busy() || !l.load.judge(l.load.helpedUntil-loadPeriod, 0, 0) || l.load.judge(now+helpedFor, 0, 0) {
		t.Error("an idle loop should have help at once, and lose it in time")
	}
}
