package placement

import (
	"encoding/binary"
	"math"
	"time"

	"tagalong/internal/member"
)

const (
	tallySamples = 18
	sampleGap    = 50 * time.Millisecond // a hot group is sampled, so that its tally spans more than one burst
	tallyVersion = 2
	heatSpan     = 5 * time.Minute
	busyHeat     = 6
	returnHeat   = 2.5
	hotHeat      = 30
	passingTime  = 2 * time.Second // nobody crosses a cell in less
	mostWavers   = 2
)

// How long a group stays after a move.
const (
	loneStay     = time.Second
	crowdStay    = 45 * time.Second
	pinnedStay   = time.Minute
	longestStay  = 10 * time.Minute
	hastyWithin  = 5 * time.Second // of the end of the last stay
	mostRestless = 10
	lateCallWear = crowdStay / 3 // less for a restless group, or a crowd that is late anywhere would never rest
)

// Tally is what an owner remembers of where one group is used from. The zero value is empty.
type Tally struct {
	entries [tallySamples]member.ID // newest first
	calls   uint32                  // bit i is set if entries[i] is a call, not an approach
	left    member.ID               // the owner before the last move
	before  member.ID               // the entry before entries[0]
	heat    float32                 // calls, each fading by a factor of e in heatSpan

	sampled time.Duration // when entries[0] was recorded
	arrived time.Duration // since when the samples have all been of that entry
	held    time.Duration // until when the group stays

	reviewAt uint32 // the second from which a crowd's place may be searched for again
	unseen   uint8  // samples since the last review
	restless uint8  // how often the stay has doubled
	wavers   uint8  // rises when the entry jumps about or goes back, and falls when it goes on
	marks    marks
}

type marks uint8

const (
	pinned   marks = 1 << iota // held by a forced move
	attended                   // its own player, or a client that announces itself, has been heard
	shared                     // several players call it
)

func (t *Tally) isPinned(now time.Duration) bool { return t.marks&pinned != 0 && now < t.held }

// Note records a call that entered at entry and needed the owner.
func (t *Tally) Note(entry member.ID, now time.Duration) { t.record(entry, now, 1) }

// Approach records that a client of the group is attached at entry.
func (t *Tally) Approach(entry member.ID, now time.Duration) { t.record(entry, now, 0) }

func (t *Tally) record(entry member.ID, now time.Duration, call uint32) {
	if entry == 0 {
		return
	}
	if t.entries[tallySamples-1] != 0 && now-t.sampled < sampleGap && call == 1 {
		t.heat++
		return
	}
	t.heat = float32(t.heatAt(now)) + float32(call)
	if entry != t.entries[0] {
		if stayed := now - t.arrived; t.before != 0 && stayed < passingTime || entry == t.before && stayed < settleTime {
			t.wavers = min(t.wavers+1, mostWavers)
		} else if t.wavers > 0 {
			t.wavers--
		}
		t.before, t.arrived = t.entries[0], now
	}
	copy(t.entries[1:], t.entries[:])
	t.entries[0], t.calls, t.sampled = entry, t.calls<<1|call, now
	t.unseen = min(t.unseen+1, tallySamples)
}

func (t *Tally) heatAt(now time.Duration) float64 {
	return float64(t.heat) * math.Exp(-max(now-t.sampled, 0).Seconds()/heatSpan.Seconds())
}

// Busy reports whether the group is likely to be called within an outage of a few seconds.
func (t *Tally) Busy(now time.Duration) bool { return t.heatAt(now) >= busyHeat }

// Hot reports whether the group is likely to be called during a move that is made lazily.
func (t *Tally) Hot() bool { return t.heat >= hotHeat }

// Called reports whether either of the last two samples is a call.
func (t *Tally) Called() bool { return t.calls&3 != 0 }

// Pin makes placement leave the group where it is for a minute, except to repair it.
func (t *Tally) Pin(now time.Duration) { *t = Tally{held: now + pinnedStay, marks: pinned} }

// recordMove starts the group's minimum stay. The stay doubles when the group goes back where it came from,
// when it leaves as soon as it may, and whenever a crowd, which is going nowhere, moves it again.
func (t *Tally) recordMove(from, to member.ID, lone bool, now time.Duration) {
	if since := now - t.held; t.left != 0 && (since < hastyWithin || since < longestStay && (to == t.left || !lone)) {
		t.restless = min(t.restless+1, mostRestless)
	} else {
		t.restless /= 2
	}
	stay := crowdStay
	if lone {
		stay = loneStay
	}
	t.left, t.held, t.marks = from, now+min(stay<<t.restless, longestStay), t.marks&^pinned
}

// tallyRecord is a Tally in transit. Its times are milliseconds from the moment of sending, since clocks differ.
type tallyRecord struct {
	Version, Restless, Wavers uint8
	Marks                     marks
	Calls                     uint32
	Heat                      uint32
	Left, Before              member.ID
	Sampled, Arrived, Held    uint32
	Entries                   [tallySamples]member.ID
}

// Append adds the tally's encoding to b, to travel with a handoff.
func (t *Tally) Append(b []byte, now time.Duration) []byte {
	span := func(d time.Duration) uint32 { return uint32(min(max(0, d.Milliseconds()), math.MaxUint32)) }
	b, _ = binary.Append(b, binary.LittleEndian, tallyRecord{ // a record of fixed size always encodes
		Version: tallyVersion, Restless: t.restless, Marks: t.marks, Calls: t.calls, Left: t.left, Entries: t.entries,
		Wavers: t.wavers, Heat: uint32(t.heat * 16), Before: t.before,
		Sampled: span(now - t.sampled), Arrived: span(now - t.arrived), Held: span(t.held - now),
	})
	return b
}

// ReadTally decodes what Append wrote. Anything else gives an empty tally.
func ReadTally(b []byte, now time.Duration) Tally {
	var r tallyRecord
	if _, err := binary.Decode(b, binary.LittleEndian, &r); err != nil || r.Version != tallyVersion {
		return Tally{}
	}
	span := func(ms uint32) time.Duration { return time.Duration(ms) * time.Millisecond }
	return Tally{
		entries: r.Entries, calls: r.Calls, left: r.Left, restless: min(r.Restless, mostRestless), marks: r.Marks,
		wavers: min(r.Wavers, mostWavers), heat: float32(r.Heat) / 16, before: r.Before,
		sampled: now - span(r.Sampled), arrived: now - span(r.Arrived), held: now + min(span(r.Held), longestStay),
	}
}
