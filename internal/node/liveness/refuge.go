package liveness

import "slices"

// A refuge is the entry at which an edge's clients would end up, if it sent them away (journal/decisions/slow-nodes/work-with-no-fault.md).
type refuge struct {
	tardiness, stalled float64 // 1 if there is none
	abroad             bool    // the way is longer, and first calls there still need a voter here, so each bar is twice as high
}

func refugeAt(p *peer) refuge {
	return refuge{p.said.slowness(), float64(p.said.stalled) / 1000, p.abroad}
}

// nextEntries are the clients' second and third, as far as those are up and near.
func (d *Detector) nextEntries() (near []*peer) {
	if watchers := d.Geography.Watchers(d.self); len(watchers) > 0 { // the first is the nearest in another domain
		near = slices.Compact([]*peer{d.standby(), d.peer(watchers[0])})
	}
	return slices.DeleteFunc(near, func(p *peer) bool { return p == nil || !d.mayStandIn(p.id) })
}

// refuge looks past the standby only if that would pass the clients on. However well the third entry is, they stop at the first that takes them.
func (d *Detector) refuge() refuge {
	none := refuge{tardiness: 1, stalled: 1}
	at := none
	for _, p := range d.nextEntries() {
		if !p.hasSaid(d.turns.Now()) || d.links.Strain(p.id) >= queueFrom || d.Shunned(p.id) {
			continue
		}
		next := refugeAt(p)
		if at == none || next.drawsFromTardy(at.tardiness) || next.excessStalls(at.stalled) >= 1 {
			at = next
		}
	}
	return at
}

func (r refuge) drawsFromTardy(tardiness float64) bool {
	if r.abroad {
		tardiness -= stallsFrom
	}
	return worthLeaving(tardiness, r.tardiness)
}

// worthLeaving compares a node's tardiness with its refuge's. The detour makes each of the refuge's stalls count several times.
func worthLeaving(own, refuge float64) bool { return own >= stallsFrom*(1+refuge/stallsUntil) }

// excessStalls is a node's share of stalls, as a multiple of that from which its clients had better go.
// A refuge whose loop is busy counts no stalls, so its late answers must stand for them.
func (r refuge) excessStalls(stalled float64) float64 {
	const lateForStall = 3 // the least ratio of the two shares on a starved host
	bar := stalledFrom + timesWorse*r.stalled + r.tardiness/lateForStall
	if r.abroad {
		bar += stalledFrom
	}
	return stalled / bar
}
