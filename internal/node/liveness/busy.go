package liveness

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/turn"
)

// A write is one step, however large: the disk keeps a turn whole or not at all. So a node that is about to take a long one
// first tells its peers how long it may be silent. A real failure just then is found that much later. See journal/bugs/serving/large-write-stalls-node.md.
const (
	longestBusy = time.Second
	// WorthAnnouncing is the estimate from which work is worth that. Full frames of small messages stay under it.
	WorthAnnouncing = 30 * time.Millisecond
)

// busySpell is the work that this node has announced since a tick, which may all fall into one turn.
type busySpell struct {
	busyFor  time.Duration
	busyTick uint64
}

// AnnounceBusy has frames leave at once for all that may wait to hear from this node.
func (d *Detector) AnnounceBusy(work time.Duration) {
	if d.busyTick != d.ticks {
		d.busyFor, d.busyTick = 0, d.ticks
	}
	if d.busyFor == longestBusy {
		return
	}
	d.busyFor = min(d.busyFor+work, longestBusy)
	near, lately := slices.Concat(d.Geography.Watchers(d.self), d.Geography.Audience(d.self)), d.turns.Now()-time.Second
	for p := range d.all {
		if p.id != d.self && !p.down && (p.heard > lately || slices.Contains(near, p.id)) {
			d.links.Post(p.id, &resting{d.busyFor}, turn.Lazily)
			d.links.BeatNow(p.id)
		}
	}
}

// AnnounceBusy has the node do that once the lane's run has ended.
func (v *View) AnnounceBusy(work time.Duration) { v.busyFor += work }

func (d *Detector) onBusy(id member.ID, length time.Duration) {
	p, length := d.peer(id), min(length, longestBusy)
	p.busyUntil = max(p.busyUntil, d.turns.Now()+length)
	p.restsUntil, p.judgeAt = max(p.restsUntil, p.busyUntil), max(p.judgeAt, p.busyUntil+d.Timeout(id))
	if p.nextFrame.at != 0 {
		p.nextFrame.at += length
	}
}
