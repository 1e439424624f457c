package state

import (
	"math"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// Stream is the record of the writes that one site ran under an earlier release. It lasts until no more of them can come.
type Stream struct {
	ID       uint64    // the Seq of the write that opened it
	Nonce    uint64    // the site's, so that a repeated request opens only one
	Holders  []VoterID // the site, then its buddies
	Drained  uint64    // bit i: holder i will bring nothing more
	Position uint64
	Seen     int64  // every write still to come was run on a state of at least this Age
	Lineage  uint64 // of the site's disk, or zero if an earlier release opened it
	Heard    uint64 // the group's Version when Seen was last set
	// Doubted is the last position whose run at the site doesn't count, and may differ from what does.
	Doubted uint64
	// Forgotten is above the Age of each record that the group has dropped although the site may not have seen it.
	Forgotten int64
	lease     lease
}

// lease is only passed on.
type lease struct {
	until int64
	floor uint64
}

// Code implements wire.Value.
func (s *Stream) Code(c *wire.Coder) {
	wire.Uint(c, &s.ID)
	wire.Fixed64(c, &s.Nonce)
	wire.Slice(c, &s.Holders)
	wire.Uint(c, &s.Drained)
	wire.Uint(c, &s.Position)
	leased := s.lease != lease{}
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
		wire.Int(c, &s.lease.until)
		wire.Uint(c, &s.lease.floor)
	}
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

// UnheardHolder names a node that may hold writes which its site answered as saved, and which a state lacks. Such a write had reached a buddy.
func UnheardHolder(keys Keys, nameOf func(member.ID) string, retired func(VoterID) bool) (name string, node member.ID) {
	for _, s := range Streams(keys) {
		if buddies := uint64(1)<<len(s.Holders) - 2; s.Drained&buddies == buddies {
			continue
		}
		for i, holder := range s.Holders {
			if s.Drained&(1<<i) == 0 && !retired(holder) {
				return nameOf(holder.Node), holder.Node
			}
		}
	}
	return "", 0
}

// SetStream updates an open stream.
func (d *Draft) SetStream(s *Stream) {
	d.set(streamKeys+bigEndian(s.ID), wire.Encode(s))
	d.endStall(StreamPosition{Stream: s.ID, At: s.Position})
}

// NoteDrained records that a node has brought all that it holds of a stream. A site synced each write before it answered,
// so it knows the last that counts, unless it may have started since from an old copy of its disk. Its Lineage then differs.
func (d *Draft) NoteDrained(s *Stream, node member.ID, lineage uint64) {
	for i, holder := range s.Holders {
		if holder.Node == node {
			s.Drained |= 1 << i
		}
	}
	if d.SetStream(s); s.Lineage != 0 && lineage == s.Lineage {
		d.seal(s.ID)
	}
}

func (d *Draft) seal(id uint64) {
	d.delete(streamKeys + bigEndian(id))
	d.endStall(StreamPosition{Stream: id, At: Whole})
	if h := &d.Header; (h.Version == 0 || h.Unwritten) && len(Streams(d)) == 0 { // it had only taken on its sites' version, and has nothing to migrate
		h.FunctionVersion, h.SkippedTo = 0, 0
		d.OweHooks(nil)
	}
}

// ending is the record of a stream that was sealed although its site may have made more writes. It stays for good,
// since a session token has no expiry. A session that has seen a later write is lost, and such writes are kept if they ever come.
type ending struct {
	StreamPosition
	Kept  uint64 // the last position that has come since, or zero
	Cause string // why those can't be merged; empty if the stream's disks were retired
	Nonce uint64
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

func (d *Draft) setEnding(end *ending) { d.set(endKey(end.Stream), wire.Encode(end)) }

// CutShort seals a stream where it stands.
func (d *Draft) CutShort(s *Stream, cause string) {
	if !mutant.On("a sealed stream is taken for whole") {
		d.setEnding(&ending{StreamPosition: StreamPosition{Stream: s.ID, At: s.Position}, Cause: cause})
	}
	d.seal(s.ID)
}

// CutStreams comes before a change that the sites' writes wouldn't fit. The change needn't wait for them, since they are then kept.
func (d *Draft) CutStreams(change string) {
	if d.Header.Level != call.Causal || mutant.On("a leftover write is merged into replaced values") {
		return
	}
	for _, s := range Streams(d) {
		d.CutShort(&s, "it ran at a site under an earlier release, and "+change)
	}
}

func endsOf(keys Keys) (ends []StreamPosition) {
	for _, end := range loadAll[ending](keys, endKeys, math.MaxInt) {
		ends = append(ends, end.StreamPosition)
	}
	return ends
}

// refusals are the writes of one stream that the fifth release kept while it merged later ones.
type refusals []refusal

// refusal is the first position that one commit has kept.
type refusal struct{ seq, position uint64 }

func (r *refusals) Code(c *wire.Coder) {
	wire.Each(c, (*[]refusal)(r), func(c *wire.Coder, one *refusal) {
		wire.Uint(c, &one.seq)
		wire.Uint(c, &one.position)
	})
}

// limitOf gives the last position of a stream that a session at some Seq can ever find.
// One that has passed a refusal's commit has been told of it, or never saw that write.
func limitOf(keys Keys, stream, seq uint64) uint64 {
	end, all := ending{StreamPosition: StreamPosition{At: Whole}}, refusals{}
	load(keys, endKey(stream), &end)
	load(keys, refusalKeys+bigEndian(stream), &all)
	for _, r := range all {
		if r.seq > seq {
			return min(end.At, r.position-1)
		}
	}
	return end.At
}

// maxPinned is how many records a stream whose site is out may keep its group from forgetting.
const maxPinned = 200_000

// pinned gives the Age from which records must stay, since a stream may hold a repeat of any request that its site had not seen.
// It also gives the streams that have pinned too many, and pin none.
func (d *Draft) pinned(streams []Stream) (from int64, absent []Stream) {
	from = math.MaxInt64
	for _, s := range streams {
		if h := &d.Header; h.Requests.Count > maxPinned && h.Version-s.Heard > maxPinned {
			absent = append(absent, s)
		} else {
			from = min(from, s.Seen)
		}
	}
	return from, absent
}

// dropRetained deletes a write's worth of the old values that earlier releases kept for their merge.
func (d *Draft) dropRetained() {
	if d.Cluster < version.Fourth {
		return
	}
	var old []string
	var room partRoom
	d.Scan(retainedKeys, after(streamKeys), func(key, _ []byte) bool {
		old = append(old, string(key))
		return room.take(len(key))
	})
	for _, key := range old {
		d.delete(key)
	}
}
