package placement

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
)

// Leap is a round trip that no traveller covers between two cells.
const Leap = 7500 * time.Microsecond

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

// NoteFar hears that a group's last call came from another node. A move costs a tenth of one late call, so calls from out of reach
// wear a crowd's stay down, and two of the last three bring its next review forward.
func (p *Planner) NoteFar(t *Tally, level call.Level, deadline, now time.Duration) {
	const soonest = uint32((crowdReview - time.Second) / time.Second)
	s := search{Planner: p, deadline: deadline}
	if p.policy != Follow || t.unseen == 0 || t.entries[crowdSamples-1] == 0 || t.isPinned(now) || !s.outOfReach(t.entries[0]) {
		return
	}
	if now < t.held && !t.read(level).lone {
		t.held = max(t.held-lateCallWear>>(t.restless/2), now)
	}
	if uint32(now/time.Second)+soonest >= t.reviewAt && (s.outOfReach(t.entries[1]) || s.outOfReach(t.entries[2])) {
		t.unseen, t.reviewAt = max(t.unseen, crowdSamples), 0
	}
}

// outOfReach reports whether a call from an edge is about to be late at a group that has this node's usual partners.
func (s *search) outOfReach(id member.ID) bool {
	a := s.atlas()
	entry := a.byID[id]
	if a.self == nil || entry == nil || !entry.edge {
		return false
	}
	hop := s.roundTrip(a.self, entry) + s.waits.overhead
	if hop > s.late() || hop < s.late()/2 {
		return hop > s.late()
	}
	usual := s.idealFor(a.self).layout
	return usual.size > 0 && s.delayFrom(entry, &usual) > s.late()
}

// CallOff takes back a move that was planned and could not be made, so that the next plan needn't wait.
func (t *Tally) CallOff(now time.Duration) {
	t.left, t.held, t.unseen, t.reviewAt = 0, now, crowdSamples, 0
}

// JustSettled reports whether a lone caller has made its first few calls from a new entry.
func (t *Tally) JustSettled(level call.Level) bool {
	r := t.read(level)
	return r.lone && r.streakCalls <= settleCalls
}

// Wavering reports whether the group's caller has lately gone back and forth.
func (t *Tally) Wavering() bool { return t.wavers > 0 }

// SinceSample is the age of the tally's newest sample.
func (t *Tally) SinceSample(now time.Duration) time.Duration { return now - t.sampled }
