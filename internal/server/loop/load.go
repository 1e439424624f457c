package loop

import "time"

// A loop that falls behind takes fuller turns, in which each call costs less. So it keeps up until its core is full and its turns are long,
// and until then other threads would only add their wake-ups (journal/decisions/call-cost/threads-on-slow-hosts.md).
const (
	// A loop is strained once its turns have taken fullShare of a core, and longTurn each, in strainedPeriods in a row.
	loadPeriod, strainedPeriods = 10 * time.Millisecond, 2
	fullShare, longTurn         = 0.8, 600 * time.Microsecond
	// It then has help for helpedFor, and for as long as its work would overfill a core even without the cost of hand-overs.
	helpedFor, overfullShare = 500 * time.Millisecond, 1.2
	// From occupiedShare of the time in turns, a loop may be late by its own doing.
	occupiedShare = 0.55
	// The shares that last are means over about this long.
	recentSpan = 200 * time.Millisecond
)

// load says when a loop needs its crew. Turns also last while their thread waits for a core, which more threads don't mend.
// So they count only up to the CPU that the process has used.
type load struct {
	since, worked    time.Duration
	turns            int
	handedOver, used time.Duration // in all, until since

	occupied, share float64
	fullPeriods     int
	helpedUntil     time.Duration
}

// add counts a turn, and reports whether it is time to judge.
func (l *load) add(began, ended time.Duration) bool {
	l.worked, l.turns = l.worked+ended-began, l.turns+1
	return ended-l.since >= loadPeriod
}

// judge ends a period. The crew has worked for so long in all, and the process has used so much CPU.
func (l *load) judge(now, handedOver, used time.Duration) (busy bool) {
	elapsed, worked := now-l.since, l.worked+handedOver-l.handedOver
	computed := min(worked, used-l.used)
	l.occupied += (float64(worked) - l.occupied*float64(elapsed)) / float64(max(elapsed, recentSpan))
	l.share += (float64(computed) - l.share*float64(elapsed)) / float64(max(elapsed, recentSpan))
	if l.fullPeriods++; float64(computed) < fullShare*float64(elapsed) || computed < time.Duration(l.turns)*longTurn {
		l.fullPeriods = 0
	}
	if l.fullPeriods >= strainedPeriods || l.share > overfullShare {
		l.helpedUntil = now + helpedFor
	}
	l.since, l.worked, l.turns, l.handedOver, l.used = now, 0, 0, handedOver, used
	return now < l.helpedUntil
}

// Brace gives the loop its crew ahead of a burst of work, which would have queued by the time that it showed. It is called within a turn.
func (l *Loop) Brace() {
	l.load.helpedUntil = Now() + helpedFor
	l.Crew.SetBusy(true)
}

// Overslept is how long the present turn was due while none ran. It is zero for a busy loop, whose own crew and collector may have kept it waiting.
func (l *Loop) Overslept() time.Duration {
	if l.load.occupied > occupiedShare {
		return 0
	}
	return l.overslept
}
