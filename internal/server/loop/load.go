package loop

import (
	"time"

	"tagalong/internal/crew"
)

// loadPeriod is long enough that a burst, or one slow call, doesn't make a quiet loop look busy.
const loadPeriod = 50 * time.Millisecond

// loadShares are the shares of its time in turns from which a loop has each load. At the first, about every other event
// has to wait for a turn. Each load hands up to half of the work over, so it ends only at half of its share.
var loadShares = [...]float64{crew.Busy: 0.45, crew.Pressed: 0.65}

// load follows the share of its time that a loop spends in turns.
type load struct {
	since, worked time.Duration
	level         crew.Load
}

// add counts a turn, and reports whether that has changed the level.
func (l *load) add(began, ended time.Duration) (changed bool) {
	l.worked += ended - began
	period := ended - l.since
	if period < loadPeriod {
		return false
	}
	share, was := float64(l.worked)/float64(period), l.level
	*l = load{since: ended}
	for level := crew.Busy; level <= crew.Pressed; level++ {
		if share > loadShares[level] || was >= level && share > loadShares[level]/2 {
			l.level = level
		}
	}
	return l.level != was
}
