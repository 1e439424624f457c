package state

import (
	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
)

// A look for old records costs each replica a seek of its disk, which is as dear as a call. So a group looks only when it can expect
// a batch of them, or at its first write after a long pause. Times are in milliseconds.
const (
	keepUsually = 10 * 60_000 // which is also how late a first attempt may come
	keepAtLeast = 68_000      // a minute, on a clock that NTP may hurry by a tenth
	manyRecords = 50_000      // a group with more keeps the oldest for the least time
	busyRecords = 48          // a group with fewer waits for a pause

	smallBatch  = 25  // is worth a look once in keepAtLeast
	steadyBatch = 128 // a hot group looks again when so many more are old
	forgetBatch = 256
	maxPassed   = 8192 // young records that a batch looks past; more than a player may write in keepAtLeast
	// A backlog goes at the rate that would take all of a group's records in drainTime, which outruns their making.
	// Seconds' worth at once would stall the owner and overrun its tail.
	drainTime  = 45_000
	forgetPace = 2
	lookSoon   = keepAtLeast / 8
)

// Forget drops a batch of the oldest records, if any are old enough both by the group's own age and by the time in their IDs.
func (d *Draft) Forget(now int64) {
	r := &d.Header.Requests
	if r.Count > manyRecords {
		r.ForgetAt = min(r.ForgetAt, r.Age+lookSoon)
	}
	paused := max(now-r.Newest, r.Newest-now) > keepUsually // an ID from the future may hide a pause
	if r.Newest == 0 || r.Age < r.ForgetAt || !paused && r.bytes() < busyRecords*recordBytes {
		return
	}
	var streams []Stream
	if d.Header.Level == call.Causal {
		streams = Streams(d)
		d.dropRetained()
	}
	pinned, absent := d.pinned(streams)
	l := look{header: &d.Header, now: now, before: min(r.Age-keepAtLeast, pinned), youngest: -1, wait: keepUsually}
	d.Scan(timedKeys+bigEndian(uint64(r.Oldest) << 16)[:6], EndOfKeys, l.visit)
	for _, key := range l.forgotten {
		d.drop(key)
	}
	for _, stream := range absent {
		if l.youngest >= max(stream.Seen, stream.Forgotten) {
			stream.Forgotten = l.youngest + 1
			d.SetStream(&stream)
		}
	}
	longest := max(keepAtLeast, keepUsually*smallBatch/int64(max(r.Count, smallBatch)))
	r.ForgetAt = r.Age + min(max(l.wait, forgetPace), longest)
}

// look goes through records in the order of their IDs, and counts those that may be forgotten out of a header.
type look struct {
	header      *Header
	now, before int64 // the second is the Age from which records must stay

	forgotten    []string
	youngest     int64 // of their Ages
	passed       int
	taken, ahead int   // records, of which a large one counts as several
	wait         int64 // until the next look
}

func (l *look) visit(key, value []byte) bool {
	r, weight := &l.header.Requests, 1+len(value)/(16<<10)
	at, _ := RequestID(key).time()
	if at >= l.now-r.keep() && !mutant.On("forget an ID from the future") {
		return l.foresee(at, weight)
	}
	// A young record with an old ID stays, but mustn't shield those behind it: a client chooses its IDs.
	record, ok := decodeRecord(value)
	if !ok || record.Age >= l.before && !mutant.On("forget a young record") {
		if l.passed++; l.passed == maxPassed {
			l.wait = lookSoon
		}
		return l.passed < maxPassed
	}
	horizon := r.horizonOf(RequestID(key))
	if *horizon = max(*horizon, at, 1); l.passed == 0 {
		r.Oldest = at
	}
	name := string(key)
	l.forgotten, l.youngest = append(l.forgotten, name), max(l.youngest, record.Age)
	l.header.Checksum.Remove(name, value)
	r.resize(len(value), 0)
	r.Count--
	if l.taken += weight; l.taken < forgetBatch {
		return true
	}
	l.wait = drainTime * int64(len(l.forgotten)) / int64(max(r.Count, 1))
	return false
}

// foresee takes a record whose ID is still young, and reports whether the next batch needs more of them.
func (l *look) foresee(at int64, weight int) bool {
	if l.ahead += weight; l.ahead < max(steadyBatch, l.passed) {
		return true
	}
	l.wait = at + l.header.Requests.keep() - l.now
	return false
}

// keep is how long the oldest record is to stay.
func (r *Requests) keep() int64 {
	if r.Count > manyRecords {
		return keepAtLeast
	}
	return keepUsually
}
