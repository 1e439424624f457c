package liveness

import (
	"slices"
	"time"

	"tagalong/internal/member"
)

// A write is one step, however large: the disk keeps a turn whole or not at all. So a node that is about to take a long one
// first tells its peers how long it may be silent. A real failure just then is found that much later. See journal/bugs/serving/large-write-stalls-node.md.
const (
	longestExcuse = time.Second
	// LeastExcused is the estimate from which work is worth that. Full frames of small messages stay under it.
	LeastExcused = 30 * time.Millisecond
)

// excuses are those that this node has made since a tick, whose work may all fall into one turn.
type excuses struct {
	excusedFor  time.Duration
	excusedTick uint64
}

// Excuse has frames leave at once for all that may wait to hear from this node.
func (d *Detector) Excuse(work time.Duration) {
	if d.excusedTick != d.ticks {
		d.excusedFor, d.excusedTick = 0, d.ticks
	}
	if d.excusedFor == longestExcuse {
		return
	}
	d.excusedFor = min(d.excusedFor+work, longestExcuse)
	near, lately := slices.Concat(d.Geography.Watchers(d.self), d.Geography.Audience(d.self)), d.turns.Now()-time.Second
	for p := range d.all {
		if p.id != d.self && !p.down && (p.heard > lately || slices.Contains(near, p.id)) {
			d.links.Post(p.id, &resting{d.excusedFor}, true)
			d.links.BeatNow(p.id)
		}
	}
}

// Excuse has the node do that once the lane's run has ended.
func (v *View) Excuse(work time.Duration) { v.excused += work }

func (d *Detector) onExcuse(id member.ID, length time.Duration) {
	p, length := d.peer(id), min(length, longestExcuse)
	p.excusedUntil = max(p.excusedUntil, d.turns.Now()+length)
	p.restsUntil, p.judgeAt = max(p.restsUntil, p.excusedUntil), max(p.judgeAt, p.excusedUntil+d.Timeout(id))
	if p.nextFrame.at != 0 {
		p.nextFrame.at += length
	}
}
