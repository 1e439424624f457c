// Package liveness judges which peers are up, and how slow they are. Its probes also carry the cluster's time.
// Its verdicts only steer, and may be wrong.
package liveness

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/clustertime"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/turn"
)

// Geography says whom to watch and measure. The placement planner is one.
type Geography interface {
	Observe(peer member.ID, roundTrip, strain time.Duration)
	RoundTrip(a, b member.ID) time.Duration
	Neighbours() []member.ID
	Regionals() []member.ID
	Abroad(member.ID) bool
	Watchers(of member.ID) []member.ID
	Watched() []member.ID
	Standby(of member.ID) member.ID
	Audience(of member.ID) []member.ID
}

// Detector is one node's view of its peers' health, and of its own.
type Detector struct {
	Regional  bool
	Geography Geography
	OnVerdict func(peer member.ID, up bool)
	// Partner reports whether a peer is worth measuring though it is no neighbour.
	Partner func(member.ID) bool
	// Allowance is the time that the most urgent function's calls have. Zero stands for the usual.
	Allowance time.Duration
	Verdicts  uint64
	ByCause   Tally

	turns *turn.Turns
	links *frames.Links
	time  *clustertime.Keeper
	self  member.ID
	health
	peers *frames.Peers[peer]
}

type peer struct {
	id              member.ID
	trip, tripUntil time.Duration
	abroad          bool
	liveness
	following
}

// New starts to watch. The caller sets the Geography and the callbacks before the turn ends.
func New(t *turn.Turns, links *frames.Links, keeper *clustertime.Keeper) *Detector {
	d := &Detector{turns: t, links: links, time: keeper, self: links.Self}
	d.ByCause = Tally{map[string]uint64{}, map[string]uint64{}}
	d.peers = frames.NewPeers(func(id member.ID) *peer { return &peer{id: id} })
	d.peers.Keeps(&d.troubled, &d.checked, &d.pulsing)
	d.startHealth()
	frames.Handle(d.links.Inbox, d.onGoodbye)
	return d
}

// LazyDue reports whether lazy work is due at this tick.
func (d *Detector) LazyDue() bool {
	return d.ticks%uint64(turn.LazyDelay/turn.Tick) == 0 || d.Resting()
}

// HeardFrom implements frames.Watcher.
func (d *Detector) HeardFrom(id member.ID, promise uint8) {
	p := d.peer(id)
	p.met = true
	if now := d.turns.Now(); now >= p.tripUntil {
		p.trip, p.abroad, p.tripUntil = d.Geography.RoundTrip(d.self, id), d.Geography.Abroad(id), now+turn.Tick
	}
	if p.abroad {
		d.heardAbroad = d.turns.Now()
	}
	d.heardFrom(p)
	d.notePromise(p, promise)
}

// Near lists the peers that hear from this node even if they share no group.
func (d *Detector) Near() []member.ID {
	return slices.Concat(d.Geography.Watchers(d.self), d.Geography.Neighbours())
}

// RoundTrip is the expected round trip to a peer. A call asks a dozen times, so it is worked out once a tick for those that are heard from.
func (d *Detector) RoundTrip(to member.ID) time.Duration {
	if p := d.peers.Peek(to); d.turns.Now() < p.tripUntil {
		return p.trip
	}
	return d.Geography.RoundTrip(d.self, to)
}

func (d *Detector) peer(id member.ID) *peer { return d.peers.Get(id) }

func (d *Detector) all(yield func(*peer) bool) {
	for _, id := range d.links.Known() {
		if !yield(d.peer(id)) {
			return
		}
	}
}
