package liveness

import (
	"time"

	"tagalong/internal/node/mutant"
)

// unreadFor is how long after a pause the node may still be reading calls that came before its end.
const unreadFor = 3 * time.Second

// unread dates the calls that have waited in sockets through a pause. A restore may have undone them meanwhile.
type unread struct {
	catalog uint64 // its version at the last tick before the pause
	until   time.Duration
}

func (d *Detector) paused() bool { return d.turns.Now()-d.tickAt > lateLimit }

func (d *Detector) tickUnread() {
	if now := d.turns.Now(); d.paused() {
		d.unread.until = now + unreadFor
	} else if now >= d.unread.until {
		d.unread.catalog = d.links.CatalogVersion
	}
}

// MayHaveUnread reports whether a call that this node reads now may have come during a pause.
func (d *Detector) MayHaveUnread() bool { return d.paused() || d.turns.Now() < d.unread.until }

// CatalogAtArrival is a version of the catalog that this node had before a call that it reads now came.
func (d *Detector) CatalogAtArrival() uint64 {
	if d.MayHaveUnread() && d.unread.catalog != 0 && !mutant.On("a call that lay unread counts as new") {
		return d.unread.catalog
	}
	return d.links.CatalogVersion
}
