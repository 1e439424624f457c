package feed

import (
	"cmp"
	"slices"
	"time"

	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// extent is all that a shard knows of its log, but for the volumes.
type extent struct {
	Began, End uint64
	Trimmed    uint64 // the shard itself has no batch below it
	ownBytes   uint64 // as in the Policy

	// The rest is stored from version 8. The Policy is among it, so that an owner which has an older one drops nothing by that.
	Catalog uint64 // as in the Policy
	Bytes   uint64 // this shard's share
	Keep    time.Duration
	Readers []reader

	Spilled                  uint64 // about the first position that the volumes hold, or zero
	LastAt, MarkedAt, TendAt int64  // of the last batch, of the last mark, and when it is next to be tended, if at all
}

// reader is a named one.
type reader struct {
	Name    string
	Cursor  uint64 // that it has acknowledged, or zero
	Holds   uint64 // no batch that begins here or later is dropped, unless the reader is
	Dropped bool
}

func (e *extent) Code(c *wire.Coder) {
	wire.Uint(c, &e.Began)
	wire.Uint(c, &e.End)
	if wire.Uint(c, &e.Trimmed); !wire.More(c, e.Catalog != 0) {
		return
	}
	wire.Uint(c, &e.Catalog)
	wire.Uint(c, &e.Bytes)
	wire.Int(c, &e.Keep)
	wire.Each(c, &e.Readers, func(c *wire.Coder, r *reader) {
		wire.String(c, &r.Name)
		wire.Uint(c, &r.Cursor)
		wire.Uint(c, &r.Holds)
		wire.Flags(c, &r.Dropped)
	})
	wire.Uint(c, &e.Spilled)
	wire.Int(c, &e.LastAt)
	wire.Int(c, &e.MarkedAt)
	wire.Int(c, &e.TendAt)
}

func (e *extent) begin(position uint64) {
	e.Began, e.End, e.Trimmed = position, position, position
	for i := range e.Readers {
		e.Readers[i].Holds = position
	}
}

// oldest is about the first position that is kept.
func (e *extent) oldest() uint64 { return cmp.Or(e.Spilled, e.Trimmed) }

// adopt takes a policy, unless it has had a later one.
//
// A reader that is new, or no longer dropped, holds the newest quarter of the room. That is far more than can have come before this
// node heard of it. To hold more might stop the feed at once, for changes that nobody had been promised.
func (e *extent) adopt(p Policy) {
	e.ownBytes = p.OwnBytes
	if p.Catalog < e.Catalog && !mutant.On("a shard goes by its owner's old policy") {
		return
	}
	if e.TendAt != 0 && (e.Bytes != p.shardBytes() || e.Keep != p.Keep) {
		e.TendAt = 1
	}
	e.Catalog, e.Bytes, e.Keep = max(e.Catalog, p.Catalog), p.shardBytes(), p.Keep
	readers := make([]reader, len(p.Readers))
	for i, name := range p.Readers {
		r := reader{Name: name, Dropped: true}
		if known := e.reader(name); known != nil {
			r = *known
		}
		if r.Dropped {
			r.Holds = max(r.Cursor, e.oldest(), mutant.Zero("a new reader holds all that is kept", e.End-min(e.End, e.Bytes/4)))
		}
		r.Dropped = slices.Contains(p.Dropped, name)
		readers[i] = r
	}
	e.Readers = readers
}

func (e *extent) reader(name string) *reader {
	if i := slices.IndexFunc(e.Readers, func(r reader) bool { return r.Name == name }); i >= 0 {
		return &e.Readers[i]
	}
	return nil
}

// slowest is the reader that holds the most, or nil.
func (e *extent) slowest() (slowest *reader) {
	for i := range e.Readers {
		if r := &e.Readers[i]; !r.Dropped && (slowest == nil || r.Holds < slowest.Holds) {
			slowest = r
		}
	}
	return slowest
}

// floor is the position below which batches may go, if those below another are too old.
func (e *extent) floor(tooOld uint64) uint64 {
	floor := max(e.End-min(e.End, e.Bytes), tooOld)
	if r := e.slowest(); r != nil && !mutant.On("a shard drops what a reader lacks") {
		return min(floor, r.Holds)
	}
	return floor
}

// percentHeld says how much of the shard's room a reader takes up. At 100 the shard takes no more.
func (e *extent) percentHeld(r *reader) int {
	if r.Dropped || e.Bytes == 0 {
		return 0
	}
	return int(min((e.End-r.Holds)*100/e.Bytes, 100))
}
