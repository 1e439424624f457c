package loop

import "time"

const (
	// loadPeriod is long enough that a burst, or one slow call, doesn't make a quiet loop look busy.
	loadPeriod = 50 * time.Millisecond
	// Once turns take busyShare of the time, about every other event has to wait for one. A busy loop hands
	// up to half of its work over, so it is calm again only at half of that.
	busyShare, calmShare = 0.45, 0.22
)

// load is the share of its time that a loop spends in turns.
type load struct {
	since, worked time.Duration
	busy          bool
}

// add counts a turn, and reports whether that has changed busy.
func (l *load) add(began, ended time.Duration) (changed bool) {
	l.worked += ended - began
	period := ended - l.since
	if period < loadPeriod {
		return false
	}
	share, was := float64(l.worked)/float64(period), l.busy
	*l = load{since: ended, busy: share > busyShare || was && share > calmShare}
	return l.busy != was
}
