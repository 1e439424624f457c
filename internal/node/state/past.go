package state

import (
	"math"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
	"tagalong/internal/session"
)

// What a session token says of a causal group.
type (
	StreamPosition = session.Position
	Past           = session.Past
)

// Past is that of a client which has seen this state and no more.
func (h *Header) Past() Past {
	p := Past{Born: h.Born, Seq: h.Position.Seq}
	if h.Level == call.Causal {
		p.NextVersion = h.Version + 1
	}
	return p
}

// Standing says how a past stands to a state.
type Standing uint8

// The standings.
const (
	Met    Standing = iota // the state holds all of it
	Behind                 // a later state may
	Lost                   // none ever will
)

// Whole is the reach of a stream of which nothing is missing.
const Whole = math.MaxUint64

// Judge says how a past stands to this state of the named group.
func (h *Header) Judge(p *Past, group Group, keys Keys) Standing {
	if p.Born != h.Born && len(p.Parts) > 0 {
		*p = p.Of(h.Born)
	}
	switch {
	case p.Born == h.Born && p.Seq > h.Position.Seq:
		return Behind
	case undone(p, group, h, keys):
		return Lost
	case p.Born != h.Born:
		return Met
	}
	for i, seen := range p.Pending {
		if seen.At > limitOf(keys, seen.Stream, p.Seq) {
			return Lost
		}
		if stream, open := StreamByID(keys, seen.Stream); open && stream.Position < seen.At {
			p.Pending[0], p.Pending[i] = seen, p.Pending[0] // a call that waits asks again and again, and must cost few reads each time
			return Behind
		}
	}
	return Met
}

// Surviving gives what a session goes on with after a loss: the state, and the writes that it has seen which may yet commit.
func (h *Header) Surviving(p *Past, keys Keys) Past {
	rest := h.Past()
	if p.Born == h.Born {
		rest.Pending = slices.DeleteFunc(slices.Clone(p.Pending), func(seen StreamPosition) bool { return seen.At > limitOf(keys, seen.Stream, rest.Seq) })
	}
	return rest
}

// sweptWithin is how many milliseconds a call waits for the removal of keys that have ended by its node's clock too.
const sweptWithin = 10_000

// MayShowEnded reports whether a node whose clock is behind a time could show a key of this state that has ended by then.
func (h *Header) MayShowEnded(keys Keys, by int64) bool {
	return h.Wake != 0 && h.Wake <= by && h.Time < by && MayEndBetween(keys, h.Time+1, by)
}

// LacksEnds reports whether a past may have seen keys end that this state has yet to remove.
func (h *Header) LacksEnds(p *Past, keys Keys, now session.Date) bool {
	seen := p.EndsSeen()
	return EndsMatter(seen, now) && h.MayShowEnded(keys, seen.Milli) && !mutant.On("a token's time is ignored")
}

// EndsMatter reports whether the date up to which a session has seen keys end may still hold a call up.
// One from before an accepted jump means nothing: the time may have been put back.
func EndsMatter(seen, now session.Date) bool {
	return seen.Generation >= now.Generation && seen.Milli > now.Milli-sweptWithin
}
