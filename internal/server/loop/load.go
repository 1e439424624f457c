package loop

import (
	"time"

	"tagalong/internal/crew"
)

const (
	// Each loadPeriod counts for a part of the load, so that a burst or a stall doesn't make a usual loop look busy.
	loadPeriod, newestShare = 50 * time.Millisecond, 0.35
	// The levels of crew.Load begin at these shares of a core. Below the first a loop keeps up by taking fuller turns,
	// and hand-overs would add more waits than they save (journal/decisions/call-cost/threads-on-slow-hosts.md).
	busyShare, pressedShare, beyondShare = 0.8, 0.9, 1.2
	// A loop whose turns last for so much of the time may be late by its own doing.
	occupiedShare = 0.55
)

// load is the share of a core that a loop would take without its crew.
// Turns also last while their thread waits for a core, which more threads don't mend. So they count only up to the process's use.
type load struct {
	since, worked    time.Duration
	handedOver, used time.Duration // in all, until since
	occupied, share  float64
}

// add counts a turn, and reports whether it is time to judge.
func (l *load) add(began, ended time.Duration) bool {
	l.worked += ended - began
	return ended-l.since >= loadPeriod
}

// judge ends a period. The crew has worked for so long in all, and the process has used so much CPU.
func (l *load) judge(now, handedOver, used time.Duration) crew.Load {
	follow := func(share float64, spent time.Duration) float64 {
		return share + (float64(spent)/float64(now-l.since)-share)*newestShare
	}
	worked := l.worked + handedOver - l.handedOver
	*l = load{since: now, handedOver: handedOver, used: used, occupied: follow(l.occupied, worked), share: follow(l.share, min(worked, used-l.used))}
	switch {
	case l.share > beyondShare:
		return crew.Beyond
	case l.share > pressedShare:
		return crew.Pressed
	case l.share > busyShare:
		return crew.Busy
	}
	return crew.Calm
}

// Overslept is how long the present turn was due while none ran. It is zero for a busy loop, whose own crew and collector may have kept it waiting.
func (l *Loop) Overslept() time.Duration {
	if l.load.occupied > occupiedShare {
		return 0
	}
	return l.overslept
}
