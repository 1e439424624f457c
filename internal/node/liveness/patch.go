package liveness

import "slices"

// Groups keep their seats when they follow diverted clients. So if two more of their voters are slow, as on a host that those share,
// a commit waits for one wherever its call enters, and the detour only adds to that (journal/decisions/slow-nodes/slow-patches.md).

// fellowVoters are where an edge's groups usually have their other seats: at its standby, and at the three nearest edges of other domains.
func (d *Detector) fellowVoters() (fellows []*peer) {
	const seats = 4
	for _, id := range d.Geography.Neighbours() {
		if len(fellows) < seats && d.mayStandIn(id) && (len(fellows) == 0 || d.Geography.Abroad(id)) {
			fellows = append(fellows, d.peer(id))
		}
	}
	return fellows
}

// inSlowPatch reports whether two of them, or more, have not said that they are far better off than this edge.
func (d *Detector) inSlowPatch() bool {
	slow := slices.DeleteFunc(d.fellowVoters(), func(p *peer) bool {
		r := refugeAt(p)
		return p.hasSaid(d.turns.Now()) && !d.Shunned(p.id) && (worthLeaving(d.tardiness, r.tardiness) || r.excessStalls(d.stalled) >= nearlyLeaving)
	})
	return len(slow) >= 2
}
