package state

import (
	"cmp"
	"math"

	"tagalong/internal/node/mutant"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// ending is the record of a stream that was sealed although its site may have made more writes. It stays for good,
// since a session token has no expiry. A session that has seen a later write is lost, and such writes are kept if they ever come.
type ending struct {
	StreamPosition
	Kept  uint64 // the last position that has come since, or zero
	Cause string // why those can't be merged; empty if the stream's disks were retired
	Nonce uint64 // the stream's, which signs its receipts
}

func (e *ending) Code(c *wire.Coder) {
	if e.StreamPosition.Code(c); wire.More(c, e.Kept != 0 || e.Cause != "" || e.Nonce != 0) {
		wire.Uint(c, &e.Kept)
		wire.String(c, &e.Cause)
	}
	if wire.More(c, e.Nonce != 0) {
		wire.Fixed64(c, &e.Nonce)
	}
}

func endKey(stream uint64) string { return endKeys + bigEndian(stream) }

// SealShort ends a stream of which no disk is left that could bring more.
func (d *Draft) SealShort(s *Stream) {
	d.setEnding(s, "")
	d.awaitResends(s)
	d.Seal(s.ID)
}

// CutShort ends a stream whose next write can't be merged, for a cause, and is then KeepPastEnd.
func (d *Draft) CutShort(s *Stream, writes []Write, cause string, now int64, note func(*Write, *Failure)) {
	d.setEnding(s, cause)
	d.KeepPastEnd(s.ID, s.Nonce, writes, now, note)
	d.Seal(s.ID) // which drops the former values that no kept write needs
}

func (d *Draft) setEnding(s *Stream, cause string) {
	end := ending{StreamPosition: StreamPosition{Stream: s.ID, At: s.Position}, Cause: cause}
	if d.Cluster >= version.Third {
		end.Nonce = s.Nonce
	}
	if !mutant.On("a sealed stream is taken for whole") {
		d.set(endKey(s.ID), wire.Encode(&end))
	}
}

// endOf gives the last position that a stream can ever reach.
func endOf(keys Keys, id uint64) uint64 {
	if end := new(ending); load(keys, endKey(id), end) {
		return end.At
	}
	return whole
}

func endsOf(keys Keys) (ends []StreamPosition) {
	for _, end := range loadAll[ending](keys, endKeys, math.MaxInt) {
		ends = append(ends, end.StreamPosition)
	}
	return ends
}

// KeepPastEnd keeps the writes that lie beyond the end of a sealed stream, and tells note of each.
// It gives the position up to which the stream's holders may drop theirs.
func (d *Draft) KeepPastEnd(stream, nonce uint64, writes []Write, now int64, note func(*Write, *Failure)) (through uint64) {
	var end ending
	if !load(d, endKey(stream), &end) {
		return whole
	}
	cause := cmp.Or(end.Cause, "its site's disk was retired before the write came, and sessions have gone on without it")
	began := max(end.At, end.Kept)
	through = began
	for i := range writes {
		if w := &writes[i]; w.Position == through+1 {
			if !w.HasCall() && d.Repeats(w) && MigratedTo(d, w.Record.FunctionVersion) != 0 {
				NewLate(d, writes[i:i+1], now).keep(d) // the writes after it build on it
			}
			note(w, d.Keep(stream, nonce, w, cause, now))
			through++
		}
	}
	if through > began && !mutant.On("each holder's copy of a write is kept") {
		end.Kept = through
		d.set(endKey(stream), wire.Encode(&end))
	}
	return through
}
