package catalog

import (
	"time"

	"tagalong/internal/member"
)

// A node that has long had no root asks its peers instead. If most edges know of no later catalog, it is the root that is out
// and not this node, and no deploy that narrows access has succeeded unseen. See journal/decisions/deploys/leases-on-the-catalog.md.
const canvassAfter = accessLease / 2

type canvass struct {
	number         uint64 // of its questions
	beganAt, askAt time.Duration
	unasked        []member.ID
	answered       map[member.ID]bool
}

// tickCanvass asks one member at a time, and more slowly in a large cluster, so that an edge keeps few connections open.
func (k *Catalog) tickCanvass() {
	c, now, members := &k.lease.canvass, k.Now(), k.Members()
	if now-k.lease.accessAt < canvassAfter {
		*c = canvass{}
		return
	}
	if now < c.askAt || len(members) == 0 {
		return
	}
	if k.newestShown() <= k.Links.CatalogVersion && member.Most(members, func(m *member.Member) bool { return c.answered[m.ID] }) {
		k.lease.accessAt, *c = c.beganAt, canvass{}
		return
	}
	if len(c.unasked) == 0 {
		*c = canvass{number: k.Rand.Uint64(), beganAt: now, answered: map[member.ID]bool{}}
		for _, i := range k.Rand.Perm(len(members)) {
			c.unasked = append(c.unasked, members[i].ID)
		}
	}
	if k.Member(c.unasked[0]).Standing != member.Removed {
		k.Links.Send(c.unasked[0], &preload{Number: c.number})
		c.askAt = now + max(preloadEvery, time.Duration(len(members))*10*time.Millisecond)
	}
	c.unasked = c.unasked[1:]
}

func (c *canvass) hear(from member.ID, number uint64) {
	if c.answered != nil && number == c.number {
		c.answered[from] = true
	}
}

// AgeAccess follows a start. It counts the time for which earlier runs had been out of touch.
func (k *Catalog) AgeAccess(by time.Duration) { k.lease.accessAt -= by }
