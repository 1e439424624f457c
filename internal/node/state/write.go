package state

import (
	"slices"

	"tagalong/guest/entry"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/wire"
)

// Write is one call that a causal site ran under an earlier release, or that is kept.
type Write struct {
	Position uint64
	ID       RequestID
	Record   Record // its Age is that of the state it ran on
	Effects  []function.Effect
	Run      Run

	saw []seen // by its effects
}

// Run is a write's call. The first three releases logged none, so their writes have no Method.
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

	// Unless shared is zero, Argument lacks, at an offset, the value of the effect with that number.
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
	if c.Reads() {
		w.saw = nil
	}
	i := 0
	wire.Each(c, &w.Effects, func(c *wire.Coder, e *function.Effect) {
		if i == len(w.saw) {
			w.saw = append(w.saw, seen{})
		}
		codeEffect(c, e, &w.saw[i])
		i++
	})
	if wire.More(c, true) {
		w.Run.Code(c)
	} else {
		w.Run = Run{}
	}
	c.Require(func() bool {
		return w.Run.shared == 0 || w.Run.shared <= uint64(len(w.Effects)) && w.Run.offset <= uint64(len(w.Run.Argument))
	})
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
		bytes += 128 + len(w.Effects[i].Key) + len(w.Effects[i].Value)
	}
	for _, id := range w.Run.Stops {
		bytes += 16 + len(id)
	}
	return bytes
}

// seen is what an effect's call knew of a counter. It is only passed on, for an owner of the fifth release.
type seen struct {
	now             int64
	stream, version uint64
	tally           []byte
}

// codeEffect has a bit in the Op say that Kind and what was seen follow, and another that this has a version.
func codeEffect(c *wire.Coder, e *function.Effect, saw *seen) {
	const long, versioned = 0x40, 0x20
	op := e.Op
	if e.Kind != entry.Plain || saw.now != 0 || saw.stream != 0 {
		op |= long
	}
	if saw.version != 0 {
		op |= versioned
	}
	wire.Uint(c, &op)
	if c.Reads() {
		e.Op = op &^ (long | versioned)
	}
	wire.View(c, &e.Key)
	wire.Bytes(c, &e.Value)
	wire.Int(c, &e.N)
	wire.Int(c, &e.At)
	wire.String(c, &e.To.Function)
	wire.String(c, &e.To.Name)
	wire.String(c, &e.Method)
	if op&long != 0 {
		wire.Uint(c, &e.Kind)
		wire.Int(c, &saw.now)
		wire.Uint(c, &saw.stream)
		wire.Bytes(c, &saw.tally)
	}
	if op&versioned != 0 {
		wire.Uint(c, &saw.version)
	}
	c.Require(func() bool {
		return (e.Kind == entry.Plain || e.Kind == entry.Value && len(e.Value) == 8) && (e.At >= 0 || e.Op == function.SetTimer) &&
			(len(saw.tally) == 0 || wire.Decode(saw.tally, new(tally)) == nil)
	})
}
