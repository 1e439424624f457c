package session

import (
	"slices"

	"tagalong/internal/wire"
)

// Position is a point in a stream, which is a log that a site of an earlier release has kept.
type Position struct{ Stream, At uint64 }

// Code implements wire.Value.
func (p *Position) Code(c *wire.Coder) {
	wire.Uint(c, &p.Stream)
	wire.Uint(c, &p.At)
}

// A Rerun is in some tokens of the first five releases. It is passed on, and means nothing.
type Rerun struct {
	Stream, From, To uint64
	In               Position
}

// Code implements wire.Value.
func (r *Rerun) Code(c *wire.Coder) {
	wire.Uint(c, &r.Stream)
	wire.Uint(c, &r.From)
	wire.Uint(c, &r.To)
	r.In.Code(c)
}

// Past is all that a client has seen of a causal group: a committed state, and sites' writes that were pending then.
type Past struct {
	Born, Seq uint64
	Pending   []Position
	Reruns    []Rerun
	// NextVersion is one more than that state's version, or zero if unknown. Seq also rises with what no client can see.
	NextVersion uint64
	// Parts are the pasts of a call's tokens, if it has several. A restore may lie between them, and then their join stands for less than all.
	Parts []Past
	// Sheets are the writes that it has seen at cut-off sites. Only a token's text and a call carry them: Code leaves them out.
	Sheets SheetMarks
}

// timeStream is no stream's ID. Its position is a Date: the client has seen keys end up to then, by a cut-off site's clock.
// So the clients of earlier releases join it rightly.
const (
	timeStream = 0
	milliBits  = 48
)

// Date is a time of the cluster, in Unix milliseconds, after so many accepted jumps.
type Date struct {
	Generation uint64
	Milli      int64
}

// SeeEnds adds such a date to a past that has none.
func (p *Past) SeeEnds(until Date) {
	p.Pending = append(p.Pending, Position{timeStream, until.Generation<<milliBits | uint64(until.Milli)})
}

// EndsSeen gives it, or zero.
func (p *Past) EndsSeen() Date {
	for _, seen := range p.Pending {
		if seen.Stream == timeStream {
			return Date{seen.At >> milliBits, int64(seen.At & (1<<milliBits - 1))}
		}
	}
	return Date{}
}

// Code implements wire.Value.
func (p *Past) Code(c *wire.Coder) {
	p.codeInToken(c)
	wire.Each(c, &p.Parts, func(c *wire.Coder, part *Past) { part.codeInToken(c) })
}

func (p *Past) codeInToken(c *wire.Coder) {
	p.CodeUnversioned(c)
	wire.Uint(c, &p.NextVersion)
}

// Of joins the parts that are of the group with a given Born.
func (p *Past) Of(born uint64) Past {
	joined := Past{Born: born, Parts: p.Parts, Sheets: p.Sheets}
	for _, part := range p.Parts {
		if part.Born == born {
			joined.Join(part)
		}
	}
	return joined
}

// CodeUnversioned codes the past as session tokens of format 1 hold it.
func (p *Past) CodeUnversioned(c *wire.Coder) {
	wire.Fixed64(c, &p.Born)
	wire.Uint(c, &p.Seq)
	wire.Slice(c, &p.Pending)
	wire.Slice(c, &p.Reruns)
}

// Join adds another past of the same group.
func (p *Past) Join(other Past) {
	if other.Seq > p.Seq || other.Seq == p.Seq && other.NextVersion > p.NextVersion {
		p.Seq, p.NextVersion = other.Seq, other.NextVersion
	}
	for _, seen := range other.Pending {
		if i := slices.IndexFunc(p.Pending, func(q Position) bool { return q.Stream == seen.Stream }); i >= 0 {
			p.Pending[i].At = max(p.Pending[i].At, seen.At)
		} else {
			p.Pending = append(p.Pending, seen)
		}
	}
	p.Sheets = p.Sheets.With(other.Sheets)
}
