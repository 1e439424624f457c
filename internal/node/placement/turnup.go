package placement

import (
	"time"

	"tagalong/internal/member"
)

// absence is how long a player is silent before it is taken to have gone. Its client reminds its entry each minute.
const absence = 90 * time.Second

// Attend notes that the group's player speaks for itself, so that others' calls say nothing of where it is.
func (t *Tally) Attend() { t.marks |= attended }

// Attended reports whether such a player has been heard lately.
func (t *Tally) Attended(now time.Duration) bool {
	return t.marks&attended != 0 && now-t.sampled < absence
}

// TurnUp counts a call from far away as an Approach too, unless the group seems to be in use somewhere else, and reports whether it did.
// One that is nobody's own gets that benefit of the doubt only if it has known a single entry.
func (t *Tally) TurnUp(entry member.ID, personal bool, now time.Duration) bool {
	if t.entries[0] != 0 && now-t.sampled < passingTime || !personal && t.before != 0 || t.restless >= restlessAsMany {
		return false
	}
	// The way by which it came says nothing now, and its jumps would pass for a crowd's.
	clear(t.entries[1:])
	t.Approach(entry, now)
	return true
}

// NoteFar brings a crowd's next review forward if two of its last three calls came from out of reach. A move costs a tenth of one late call.
func (p *Planner) NoteFar(t *Tally, now time.Duration) {
	const soonest = uint32((crowdReview - time.Second) / time.Second)
	a, s := p.atlas(), search{Planner: p}
	far := func(sample int) bool {
		entry := a.byID[t.entries[sample]]
		return entry != nil && entry.edge && p.roundTrip(a.self, entry)+overhead > s.late()
	}
	if a.self != nil && t.unseen > 0 && t.entries[crowdSamples-1] != 0 && uint32(now/time.Second)+soonest >= t.reviewAt && far(0) && (far(1) || far(2)) {
		t.unseen, t.reviewAt = max(t.unseen, crowdSamples), 0
	}
}
