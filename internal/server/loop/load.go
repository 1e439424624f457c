package loop

import (
	"time"

	"tagalong/internal/crew"
)

const (
	// Each loadPeriod counts for a quarter of the load, so that a burst or a stall doesn't make a usual loop look busy.
	loadPeriod, newestShare = 50 * time.Millisecond, 0.25
	// A loop is busy, and then pressed, from these shares of a core. At the first, most events would have to wait for a turn.
	// An edge at its usual load takes up to 0.35 on a slow machine, where hand-overs would add an eighth to its CPU.
	busyShare, pressedShare = 0.55, 0.9
)

// load is the share of a core that a loop would take without its crew.
type load struct {
	since, worked time.Duration
	handedOver    time.Duration // in all, until since
	share         float64
}

// add counts a turn, and reports whether it is time to judge.
func (l *load) add(began, ended time.Duration) bool {
	l.worked += ended - began
	return ended-l.since >= loadPeriod
}

// judge ends a period. The crew has worked for so long in all.
func (l *load) judge(now, handedOver time.Duration) crew.Load {
	share := float64(l.worked+handedOver-l.handedOver) / float64(now-l.since)
	*l = load{since: now, handedOver: handedOver, share: l.share + (share-l.share)*newestShare}
	switch {
	case l.share > pressedShare:
		return crew.Pressed
	case l.share > busyShare:
		return crew.Busy
	}
	return crew.Calm
}

// Overslept is how long the present turn was due while none ran. It is zero for a busy loop, whose own crew and collector may have kept it waiting.
func (l *Loop) Overslept() time.Duration {
	if l.load.share > busyShare {
		return 0
	}
	return l.overslept
}
