package liveness

import (
	"slices"
	"time"

	"tagalong/internal/node/turn"
)

// Edges that are cut off together hear each other, so none is isolated. But no domain has a majority of any group's voters.
// So an edge that has lost all other domains sends its clients away, as an isolated one does (journal/decisions/slow-nodes/stranded-domain.md).

// stranded reports whether this edge has lately been so.
func (d *Detector) stranded(now time.Duration) bool {
	if !d.Regional && (!d.Resting() || !d.announced) && d.lostOtherDomains(now) {
		if d.strandedAt = now; d.announced {
			d.turns.Log.Warn("no other domain is in reach")
		}
	}
	return d.strandedAt != 0 && now-d.strandedAt < settling
}

// lostOtherDomains goes by the watchers, which are in two of them if the cluster has so many, and by the nearest regionals.
func (d *Detector) lostOtherDomains(now time.Duration) bool {
	silent := now - max(d.heardAbroad, d.wokeAt, d.backAt) - d.caution
	if silent <= silence+turn.Tick { // in which the watchers are asked
		return false
	}
	regionals, asked, lost := d.Geography.Regionals(), 0, true
	for _, id := range slices.Concat(d.Geography.Watchers(d.self), d.Geography.Neighbours()) {
		if d.Geography.Abroad(id) && (asked < 2 || slices.Contains(regionals, id)) {
			d.Probe(id)
			asked, lost = asked+1, lost && !d.Up(id)
		}
	}
	return lost && asked > 0
}
