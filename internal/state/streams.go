package state

import (
	"math"

	"tagalong/internal/function"
	"tagalong/internal/mutant"
	"tagalong/internal/wire"
)

// Stream is the committed record of one causal site's writes. It exists from before the site's first write until no more can come.
type Stream struct {
	ID       uint64   // the Seq of the write that opened it
	Nonce    uint64   // the site's, so that a repeated request opens only one
	Holders  []SeatID // the site, then its buddies
	Drained  uint64   // bit i: holder i will bring nothing more
	Position uint64
	Seen     int64 // every write still to come was run on a state of at least this Age
}

// Code implements wire.Value.
func (s *Stream) Code(c *wire.Coder) {
	wire.Uint(c, &s.ID)
	wire.Fixed64(c, &s.Nonce)
	wire.Slice(c, &s.Holders)
	wire.Uint(c, &s.Drained)
	wire.Uint(c, &s.Position)
	wire.Int(c, &s.Seen)
}

// StreamByID finds an open stream.
func StreamByID(keys Keys, id uint64) (s Stream, open bool) {
	open = load(keys, streamKeys+bigEndian(id), &s)
	return s, open
}

// Streams lists the open streams.
func Streams(keys Keys) []Stream { return loadAll[Stream](keys, streamKeys, math.MaxInt) }

// SetStream opens or updates a stream.
func (d *Draft) SetStream(s *Stream) { d.set(streamKeys+bigEndian(s.ID), wire.Encode(s)) }

// Seal ends a stream.
func (d *Draft) Seal(id uint64) { d.delete(streamKeys + bigEndian(id)) }

// Write is one call that a causal site has run.
type Write struct {
	Position uint64
	ID       RequestID
	Record   Record // its Age is that of the state it ran on
	Effects  []function.Effect
}

// Code implements wire.Value.
func (w *Write) Code(c *wire.Coder) {
	wire.Uint(c, &w.Position)
	wire.String(c, &w.ID)
	w.Record.Code(c)
	wire.Each(c, &w.Effects, CodeEffect)
}

// Size is about how much memory the write takes.
func (w *Write) Size() int {
	bytes := 200 + len(w.Record.Result)
	for i := range w.Effects {
		bytes += 128 + len(w.Effects[i].Key) + len(w.Effects[i].Value)
	}
	return bytes
}

// Merge applies a site's write, unless its request has been applied already.
func (d *Draft) Merge(w *Write, now int64) {
	if _, repeat := d.Recorded(w.ID); !repeat || mutant.On("merge counts a repeat twice") {
		d.Apply(w.Effects, now)
		d.Record(w.ID, w.Record)
		d.Header.Version++
		d.Header.FunctionVersion = max(d.Header.FunctionVersion, w.Record.FunctionVersion)
	}
}

// Position is a point in a stream.
type Position struct{ Stream, At uint64 }

// Code implements wire.Value.
func (p *Position) Code(c *wire.Coder) {
	wire.Uint(c, &p.Stream)
	wire.Uint(c, &p.At)
}

// Past is all that a client has seen of a causal group: a committed state, and sites' writes that were pending then.
type Past struct {
	Born, Seq uint64
	Pending   []Position
}

// Code implements wire.Value.
func (p *Past) Code(c *wire.Coder) {
	wire.Fixed64(c, &p.Born)
	wire.Uint(c, &p.Seq)
	wire.Slice(c, &p.Pending)
}

// Within reports whether a state, with a site's own writes up to shown, holds all of the past. If a stream lags, it gives that one,
// and puts its position first: a call that waits asks again and again, and must cost one read each time whatever its token.
func (p *Past) Within(header *Header, keys Keys, shown Position) (ok bool, lagging *Stream) {
	if p.Born != header.Born {
		return true, nil
	}
	if p.Seq > header.Stamp.Seq {
		return false, nil
	}
	for i, seen := range p.Pending {
		if seen.Stream == shown.Stream && seen.At <= shown.At {
			continue
		}
		// A stream that is gone from a state of this Seq was sealed, and has nothing more to give.
		if stream, open := StreamByID(keys, seen.Stream); open && stream.Position < seen.At {
			p.Pending[0], p.Pending[i] = seen, p.Pending[0]
			return false, &stream
		}
	}
	return true, nil
}
