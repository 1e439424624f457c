package liveness

import (
	"time"

	"tagalong/internal/node/frames"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// Nobody waits to hear that a node without work has failed. So it rests: it beats seldom, and tells its watchers not to expect more.
// Once the nodes that it watches rest too, it also ticks seldom. A warning about a peer is no work: a woken node has less time for its own beats,
// so on hosts that stall the warnings would keep each other going.
const (
	restAfter   = 3 * time.Second
	restingTick = 4 * turn.Tick
	restingBeat = 3 * restingTick
	restLasts   = restingBeat + 2*restingTick
)

type rest struct {
	busySpell
	calls, syncs     uint64
	workedAt, wokeAt time.Duration
	restedAt         time.Duration // when it last said so
	tickAt           time.Duration
}

// resting says not to expect beats for a while: from a node without work, or else from one that is busy for so long.
type resting struct{ busyFor time.Duration }

func (*resting) Kind() wire.Kind { return wire.Resting }
func (r *resting) Code(c *wire.Coder) {
	if wire.More(c, r.busyFor != 0) {
		wire.Int(c, &r.busyFor)
	}
}

func (d *Detector) startRest() {
	d.workedAt, d.tickAt = d.turns.Now(), d.turns.Now()
	frames.HandleInPlace(d.links.Inbox, func(from frames.Sender, r *resting) {
		if r.busyFor > 0 {
			d.onBusy(from.ID, r.busyFor)
		} else {
			d.peer(from.ID).restsUntil = d.turns.Now() + restLasts
		}
	})
}

// Resting reports whether the node has had no work for a while.
func (d *Detector) Resting() bool {
	return d.turns.Now()-d.workedAt > restAfter && d.ticks > startTicks && d.time.Known()
}

// Unneeded is Resting, but for a node that has had no work only because it was away.
func (d *Detector) Unneeded() bool {
	return d.Resting() && min(d.turns.Now(), d.tickAt)-max(d.workedAt, d.backAt) > restAfter // only a tick shows that it has been paused
}

func (d *Detector) stir() {
	if d.Resting() {
		d.wokeAt = d.turns.Now()
	}
	d.workedAt = d.turns.Now()
}

// ExpectIdleSync keeps the next sync from passing for work.
func (d *Detector) ExpectIdleSync() { d.syncs++ }

// NextTick says when Tick is due. Calls is any count that rises as the node takes or runs users' calls.
// The platform's own reads are no work, since regionals poll the root for ever.
func (d *Detector) NextTick(calls uint64) time.Duration {
	if calls != d.calls || d.turns.Syncs > d.syncs {
		d.recentWork += calls - d.calls
		d.calls, d.syncs = calls, d.turns.Syncs
		d.stir()
	}
	if !d.Resting() {
		d.tickAt = min(d.tickAt, d.turns.Now()+turn.Tick)
	}
	return d.tickAt
}

func (d *Detector) tickRest(now time.Duration) {
	d.tickAt = now + turn.Tick
	if !d.Resting() {
		return
	}
	if now-d.restedAt >= restingBeat && !d.isolated && d.turns.Stalled() < diskStall {
		d.restedAt = now
		for _, id := range d.Geography.Watchers(d.self) {
			d.links.Send(id, &resting{})
		}
	}
	for _, id := range d.Geography.Watched() {
		if p := d.peer(id); now > p.restsUntil && !p.down {
			return
		}
	}
	d.tickAt = now + restingTick
}
