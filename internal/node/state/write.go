package state

import (
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// Write is one call that a causal site has run.
type Write struct {
	Position uint64
	ID       RequestID
	Record   Record // its Age is that of the state it ran on
	Effects  []function.Effect
	Run      Run
}

// Run is what it takes to run a write again. The first three releases spooled none, so their writes have no Method.
type Run struct {
	Method   string
	Argument []byte
	Caller   call.Caller
	Now      int64
	Seed     uint64
	// Blind says that it read no key, and asked for neither time nor randomness, so all its runs are alike.
	Blind bool
	// Base is how far the site's copy held its stream. The writes between that and this one were pending beneath it.
	Base uint64
}

// Code implements wire.Value.
func (r *Run) Code(c *wire.Coder) {
	wire.View(c, &r.Method)
	wire.Bytes(c, &r.Argument)
	wire.Uint(c, &r.Caller.Kind)
	wire.View(c, &r.Caller.ID)
	wire.Int(c, &r.Now)
	wire.Fixed64(c, &r.Seed)
	wire.Flags(c, &r.Blind)
	wire.Uint(c, &r.Base)
}

// Code implements wire.Value.
func (w *Write) Code(c *wire.Coder) {
	wire.Uint(c, &w.Position)
	w.ID.Code(c)
	w.Record.Code(c)
	wire.Each(c, &w.Effects, CodeEffect)
	if wire.More(c, true) {
		w.Run.Code(c)
	} else {
		w.Run = Run{}
	}
}

// Size is about how much memory the write takes.
func (w *Write) Size() int {
	bytes := 200 + len(w.Record.Result) + len(w.Run.Argument)
	for i := range w.Effects {
		bytes += 128 + len(w.Effects[i].Key) + len(w.Effects[i].Value) + len(w.Effects[i].Seen.Tally)
	}
	return bytes
}

// Merge applies a site's write, unless its request has been applied already.
func (d *Draft) Merge(w *Write, now int64) {
	id, first := d.recordOf(w)
	if first != nil && !mutant.On("merge counts a repeat twice") {
		d.noteHidden(w.Effects, first.Version)
		d.noteRepeat(w.Effects, &first.Origin)
		return
	}
	d.Apply(w.Effects, now)
	d.Header.Version++
	record := w.Record
	record.Version, record.Origin = d.Header.Version, d.OriginOf(w.Effects)
	d.Record(id, record)
	d.Header.FunctionVersion = max(d.Header.FunctionVersion, w.Record.FunctionVersion)
}

// recordOf gives the key of a write's record, and the record if the write is a repeat. Two sites can't know that they have taken
// different calls under one ID. Both were acknowledged, so the later is recorded beside the earlier.
func (d *Draft) recordOf(w *Write) (RequestID, *Record) {
	id := w.ID
	record, _ := d.Recorded(id)
	if record != nil && !record.isOf(w.Record.Digest, w.Record.Player) && !mutant.On("any call under a used ID is a repeat") {
		id = id.beside(w.Record.Digest, w.Record.Player)
		record, _ = d.Recorded(id)
	}
	return id, record
}
