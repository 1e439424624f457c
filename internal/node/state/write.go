package state

import (
	"bytes"
	"cmp"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// Write is one call that a causal site has run.
type Write struct {
	Position uint64
	ID       RequestID
	Record   Record // its Age is that of the state it ran on
	Effects  []function.Effect
	Run      Run
	From     uint64 // its stream, which isn't coded: the owner notes it for the merge
}

// Run is what it takes to run a write again. The first three releases logged none, so their writes have no Method.
type Run struct {
	Method   string
	Argument []byte
	Caller   call.Caller
	Now      int64
	Seed     uint64
	// Blind says that it read no key, and asked for neither time nor randomness, so all its runs are alike.
	Blind bool
	// Local says that its site was cut off, and didn't call it saved.
	Local bool
	// Endless says that it is local, and that its puts of numbers neither found an end nor gave one (version 7).
	Endless bool
	// Base is how far the site's copy held its stream. The writes between that and this one were pending beneath it.
	Base uint64
	// Leapt is how far its site's time has leapt since, in milliseconds. So Now may have lagged by as much (version 7).
	Leapt int64
	// Stops are its call's, which only the owner can store (version 7).
	Stops []RequestID

	// Unless shared is zero, Argument lacks, at an offset, the value of the effect with that number. See Write.Compact.
	shared, offset uint64
}

// Code implements wire.Value.
func (r *Run) Code(c *wire.Coder) {
	wire.View(c, &r.Method)
	wire.Bytes(c, &r.Argument)
	wire.Uint(c, &r.Caller.Kind)
	wire.View(c, &r.Caller.ID)
	wire.Int(c, &r.Now)
	wire.Fixed64(c, &r.Seed)
	shares, leapt, stops := r.shared != 0, r.Leapt != 0, len(r.Stops) > 0
	if wire.Flags(c, &r.Blind, &shares, &r.Local, &leapt, &r.Endless, &stops); leapt {
		wire.Int(c, &r.Leapt)
		c.Require(func() bool { return 0 < r.Leapt && r.Leapt < endOfTime })
	} else if c.Reads() {
		r.Leapt = 0
	}
	if stops {
		CodeStops(c, &r.Stops)
	} else if c.Reads() {
		r.Stops = nil
	}
	if wire.Uint(c, &r.Base); shares {
		wire.Uint(c, &r.shared)
		wire.Uint(c, &r.offset)
	} else if c.Reads() {
		r.shared = 0
	}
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
	c.Require(func() bool {
		return w.Run.shared == 0 || w.Run.shared <= uint64(len(w.Effects)) && w.Run.offset <= uint64(len(w.Run.Argument))
	})
}

// Compact takes a large value out of the argument that it came in, or it would be stored and sent twice.
func (w *Write) Compact() {
	const large = 256
	i := slices.IndexFunc(w.Effects, func(e function.Effect) bool { return len(e.Value) >= large })
	if i < 0 || w.Run.shared != 0 {
		return
	}
	if before, after, found := bytes.Cut(w.Run.Argument, w.Effects[i].Value); found {
		w.Run.Argument, w.Run.shared, w.Run.offset = slices.Concat(before, after), uint64(i+1), uint64(len(before))
	}
}

// Argument gives that of the write's call, whole.
func (w *Write) Argument() []byte {
	r := &w.Run
	if r.shared == 0 {
		return r.Argument
	}
	return slices.Concat(r.Argument[:r.offset], w.Effects[r.shared-1].Value, r.Argument[r.offset:])
}

// HasCall reports whether the write can be run again.
func (w *Write) HasCall() bool { return w.Run.Method != "" }

// Size is about how much memory the write takes.
func (w *Write) Size() int {
	bytes := 200 + len(w.Record.Result) + len(w.Run.Argument)
	for i := range w.Effects {
		bytes += 128 + len(w.Effects[i].Key) + len(w.Effects[i].Value) + len(w.Effects[i].Seen.Tally)
	}
	for _, id := range w.Run.Stops {
		bytes += 16 + len(id)
	}
	return bytes
}

// Merge applies a site's write, unless its request has been applied already, and reports whether it did.
func (d *Draft) Merge(w *Write, now int64) (applied bool) {
	id, first := d.recordOf(w)
	backdated := d.backdate(w, now)
	if first != nil && !mutant.On("merge counts a repeat twice") {
		d.skip(w.Effects, first)
		for _, b := range backdated {
			d.skipBackdated(b, first)
		}
		return false
	}
	d.applyRun(w.Effects, cmp.Or(w.Run.Now, now), now)
	for _, b := range backdated {
		d.applyBackdated(b, w.Run.Now, now)
	}
	d.Header.Version++
	record := w.Record
	record.Version, record.Origin = d.Header.Version, d.OriginOf(w.Effects)
	if d.Record(id, record); id != w.ID {
		d.unkeepApplied(w.ID, &record)
	}
	d.Header.FunctionVersion = max(d.Header.FunctionVersion, w.Record.FunctionVersion)
	d.endStep(w)
	return true
}

// skip tells the counters of a site's run that doesn't count.
func (d *Draft) skip(effects []function.Effect, first *Record) {
	d.noteHidden(effects, first.Version)
	d.noteRepeat(effects, &first.Origin)
}

// Conflicts reports whether another call has taken the ID of a write that was answered "local", and so may yet be refused.
func (d *Draft) Conflicts(w *Write) bool {
	if !w.Run.Local || d.Cluster < version.Third || mutant.On("two calls under one ID both count") {
		return false
	}
	id, first := d.recordOf(w)
	return id != w.ID && first == nil
}

// Repeats reports whether a write's request has been applied.
func (d *Draft) Repeats(w *Write) bool {
	_, first := d.recordOf(w)
	return first != nil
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
