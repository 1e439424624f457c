package catalog

import (
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/route"
)

// In a city that starts at once, each node asks the root for the whole catalog, and again when that is late. That would take all of its owner's time for good.
// So a node with a long queue sends few long pages. Those who have had one pass it on (journal/bugs/membership/founding-a-large-city-stalls.md).
const (
	longPage  = 64 // entries
	longQueue = 100 * time.Millisecond
)

type longPages struct{ nextAt time.Duration }

// putsOff takes a peer that the copy lacks to have joined since, with any number of others.
func (l *longPages) putsOff(k *Catalog, peer member.ID, since uint64) bool {
	short := k.members[peer] != nil && since+longPage >= k.Links.CatalogVersion
	if short || peer == k.Self || k.Host.Backlog() < longQueue {
		return false
	}
	if k.Now() < l.nextAt {
		return true
	}
	l.nextAt = k.Now() + longQueue
	return false
}

// PutsOff reports whether a call asks the root for a long page, and must do so again later.
func (v *View) PutsOff(c *route.Call) bool {
	if c.Group != directory.Root || c.Method != sinceMethod {
		return false
	}
	var since uint64
	return fromJSON(c.Argument, &since) && v.longPages.putsOff(v.catalog, c.Entry, since)
}
