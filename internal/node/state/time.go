package state

import (
	"encoding/binary"
	"strings"

	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// A group has a time of its own, since its owners' clocks differ. It is the clock, but no earlier than the Header's Time.
// A Time far beyond the clock was left by a wrong one, and the group then goes back.

// timeSlack is more than the corrected clocks of two nodes differ.
const timeSlack = 3000

// Ahead reports whether a clock that was ahead has left its time in the group.
func (h *Header) Ahead(clock int64) bool { return clock < h.LeastClock() }

// LeastClock is the earliest that the group's time isn't Ahead of.
func (h *Header) LeastClock() int64 { return h.Time - timeSlack }

// Now is the group's time.
func (h *Header) Now(clock int64) int64 {
	if h.Ahead(clock) || mutant.On("a new owner goes by its own clock") {
		return clock
	}
	return max(clock, h.Time)
}

// Reach makes sure that no later call runs at an earlier time than one that has been observed.
func (d *Draft) Reach(observed, clock int64) {
	if d.Header.Ahead(clock) {
		d.rewind(clock)
	}
	d.Header.Time = max(d.Header.Time, observed)
}

// rewind brings back the work that a clock which was ahead has put off. A timer that rings once keeps its time:
// it may have been set before the clock went wrong, or it may be this clock that is.
func (d *Draft) rewind(clock int64) {
	var asleep []Timer
	d.Scan(timerKeys, after(timerKeys), func(_, value []byte) bool {
		var t Timer
		if wire.MustDecode(append([]byte(nil), value...), &t); t.Every > 0 && t.At > clock+t.Every && t.At <= d.Header.Time+t.Every {
			asleep = append(asleep, t)
		}
		return true
	})
	d.Header.Time = clock
	for _, t := range asleep {
		ticks := mutant.Zero("timer waits for a clock that was ahead", (t.At-clock-1)/t.Every)
		t.At, t.Early = t.At-ticks*t.Every, t.Early+ticks
		d.setTimer(t)
	}
	if RetriesArePutOff(d, clock) && !mutant.On("retry waits for a clock that was ahead") {
		d.Retry(nil, clock)
	}
	d.recallSpared(clock)
}

// Leap is the time that the cluster's clock has jumped over, if a clock that it has outvoted is right.
type Leap struct{ From, To int64 }

// spares gives the time until which a key that has ended stays on the disk, unseen, so that it is back if the clock is put right.
// It stays for no longer than it still had to live, or a day, and is looked at again every few seconds in case the dispute is over.
func (l Leap) spares(end, now int64) (until int64) {
	if end <= l.From || end > l.To || mutant.On("a wrong clock removes keys") {
		return 0
	}
	const day = 24 * 60 * 60_000
	return min(l.To+min(end-l.From, day), now+min(max(now-l.To, recheckMillis), 10*recheckMillis))
}

// recallSpared has the keys that a Leap has spared removed at their ends again, or as many as a write has room for.
func (d *Draft) recallSpared(clock int64) {
	const most = 4096
	var entries []string
	var room partRoom
	d.Scan(dueEntry(clock, ""), after(dueKeys), func(entry, _ []byte) bool {
		if strings.HasPrefix(string(entry[len(dueKeys)+8:]), valueKeys) {
			entries = append(entries, string(entry))
		}
		return len(entries) < most && room.take(len(entry))
	})
	for _, entry := range entries {
		key := entry[len(dueKeys)+8:]
		if end, ok := d.dueAt(key, "", false); ok && end < int64(binary.BigEndian.Uint64([]byte(entry[len(dueKeys):]))) {
			d.delete(entry)
			d.schedule(end, key)
		}
	}
}
