package placement

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
)

// NextDoor is the round trip within which an entry tells an owner of only some of a caller's arrivals.
const NextDoor = 5 * time.Millisecond

// NoteReturn comes before Note. It records the Approach that a caller must have made, if it announces itself and is back at its last entry but one,
// next door. Its calls would otherwise pass for a crowd's.
func (p *Planner) NoteReturn(t *Tally, entry member.ID, now time.Duration) {
	if entry != t.before || t.isShared() || now-t.sampled < sampleGap {
		return
	}
	if r := t.read(call.Strict); r.calls < r.samples && p.RoundTrip(p.selfID, entry) <= NextDoor {
		t.Approach(entry, now)
	}
}
