package state

import (
	"math"

	"tagalong/internal/env"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// Stream is the committed record of one causal site's writes. It exists from before the site's first write until no more can come.
type Stream struct {
	ID       uint64    // the Seq of the write that opened it
	Nonce    uint64    // the site's, so that a repeated request opens only one
	Holders  []VoterID // the site, then its buddies
	Drained  uint64    // bit i: holder i will bring nothing more
	Position uint64
	Seen     int64  // every write still to come was run on a state of at least this Age
	Lineage  uint64 // of the site's disk, or zero if an earlier release opened it
	Heard    uint64 // the group's Version when Seen was last set
	// Doubted is the last position whose run at the site doesn't count, and may differ from what does. See Doubts.
	Doubted uint64
	// Forgotten is above the Age of each record that the group has dropped although the site may not have seen it.
	Forgotten int64
	Lease     Lease
}

// Code implements wire.Value.
func (s *Stream) Code(c *wire.Coder) {
	wire.Uint(c, &s.ID)
	wire.Fixed64(c, &s.Nonce)
	codeVoters(c, &s.Holders)
	wire.Uint(c, &s.Drained)
	wire.Uint(c, &s.Position)
	leased := s.Lease != Lease{}
	more := s.Heard != 0 || s.Doubted != 0 || s.Forgotten != 0 || leased
	if wire.Int(c, &s.Seen); wire.More(c, s.Lineage != 0 || more) {
		wire.Fixed64(c, &s.Lineage)
	}
	if wire.More(c, more) {
		wire.Uint(c, &s.Heard)
		wire.Uint(c, &s.Doubted)
		wire.Int(c, &s.Forgotten)
	}
	if wire.More(c, leased) {
		s.Lease.Code(c)
	}
}

// Recruit gives a stream that has no buddies those that its site asks for, and reports whether it did. They never change after that.
func (s *Stream) Recruit(asked *Stream) bool {
	if len(s.Holders) != 1 || len(asked.Holders) < 2 || s.Drained != 0 || asked.Nonce != s.Nonce || asked.Holders[0] != s.Holders[0] {
		return false
	}
	s.Holders = asked.Holders
	return true
}

// StreamByID finds an open stream.
func StreamByID(keys Keys, id uint64) (s Stream, open bool) {
	value, open := keys.Get(streamKeys + bigEndian(id))
	if !open || id >= 1<<56 {
		return Stream{}, false
	}
	s, ok := decodeStream(value)
	if !ok {
		panic(env.Unreadable{Record: "stream"})
	}
	return s, true
}

func decodeStream(value []byte) (s Stream, ok bool) {
	c := wire.Reading(value)
	s.Code(&c)
	return s, c.ReadAll()
}

// Streams lists the open streams.
func Streams(keys Keys) []Stream { return loadAll[Stream](keys, openKeys, math.MaxInt) }

// Open begins a stream. A group that no version of its function has written takes on the given one, so that all its sites run code
// which needs no migration from that.
func (d *Draft) Open(s *Stream, functionVersion uint64) {
	s.Heard = d.Header.Version
	d.SetStream(s)
	if h := &d.Header; h.FunctionVersion == 0 && (h.Version == 0 || h.Bytes == 0) && !mutant.On("new group's sites run any version") {
		h.FunctionVersion, h.Unwritten = functionVersion, true
	}
}

// SetStream opens or updates a stream.
func (d *Draft) SetStream(s *Stream) {
	d.set(streamKeys+bigEndian(s.ID), wire.Encode(s))
	d.endStall(StreamPosition{Stream: s.ID, At: s.Position})
}

// Seal ends a stream, all of whose writes have committed.
func (d *Draft) Seal(id uint64) {
	d.delete(streamKeys + bigEndian(id))
	d.endStall(StreamPosition{Stream: id, At: whole})
	d.ForgetFormer()
	d.releaseSeen()
	if d.Header.unwritten() && len(Streams(d)) == 0 { // it is new again, and has nothing to migrate
		d.Header.FunctionVersion, d.Header.SkippedTo, d.Header.Undone = 0, 0, false
		d.endPostponement()
	}
}

// unwritten holds although a deploy has raised the version of a group that is watched, or an import that of an empty one.
func (h *Header) unwritten() bool {
	return h.Version == 0 || h.Unwritten && !mutant.On("a watch makes a group old")
}

// Outlived reports whether a stream's next write, which has no record, may be a repeat of a request that the group has forgotten.
func (d *Draft) Outlived(s *Stream, w *Write) bool {
	return w.Record.Age < s.Forgotten && d.Header.Requests.expired(w.ID) && !mutant.On("write from behind the horizon is merged")
}
