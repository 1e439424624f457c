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
	Rerun          = session.Rerun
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

// whole is the reach of a stream of which nothing is missing.
const whole = math.MaxUint64

// Judge says how a past stands to this state of the named group, with a site's own writes up to shown. If a stream lags, it gives that one,
// and puts its position first: a call that waits asks again and again, and must cost few reads each time whatever its token.
func (h *Header) Judge(p *Past, group Group, keys Keys, shown StreamPosition) (_ Standing, lagging *Stream) {
	if p.Born != h.Born && len(p.Parts) > 0 {
		*p = p.Of(h.Born)
	}
	switch {
	case p.Born == h.Born && p.Seq > h.Position.Seq:
		return Behind, nil
	case undone(p, group, h, keys):
		return Lost, nil
	case p.Born != h.Born:
		return Met, nil
	}
	reach := func(id uint64) uint64 {
		if stream, open := StreamByID(keys, id); open {
			return min(stream.Position, intactThrough(keys, id, p.Seq))
		}
		return limitOf(keys, id, p)
	}
	for i, seen := range p.Pending {
		if holds(p, seen, shown, reach) {
			continue
		}
		if gone(p, seen, keys) {
			return Lost, nil
		}
		p.Pending[0], p.Pending[i] = seen, p.Pending[0]
		if stream, open := StreamByID(keys, seen.Stream); open {
			lagging = new(stream)
		}
		return Behind, lagging
	}
	return Met, nil
}

// holds reports whether a position is in a state that has each stream up to its reach, and one up to shown, or stands in for it.
func holds(p *Past, seen, shown StreamPosition, reach func(stream uint64) uint64) bool {
	isShown := func(q StreamPosition) bool { return q.Stream == shown.Stream && q.At <= shown.At }
	if isShown(seen) {
		return true
	}
	at := reach(seen.Stream)
	for _, r := range p.Reruns {
		// One rerun never vouches for another, or two sites could each stand in for the other.
		if at < seen.At && r.Stream == seen.Stream && r.From <= at+1 && r.To > at && (isShown(r.In) || reach(r.In.Stream) >= r.In.At) {
			at = r.To
		}
	}
	return at >= seen.At
}

// gone reports whether no state to come can hold a position.
func gone(p *Past, seen StreamPosition, keys Keys) bool {
	return !holds(p, seen, StreamPosition{}, func(id uint64) uint64 { return limitOf(keys, id, p) })
}

// limitOf gives the last position of a stream that a past can ever find.
func limitOf(keys Keys, stream uint64, p *Past) uint64 {
	return min(endOf(keys, stream), intactThrough(keys, stream, p.Seq))
}

// Surviving gives what a session goes on with after a loss: the state, and the writes that it has seen which may yet commit.
func (h *Header) Surviving(p *Past, keys Keys) Past {
	rest := h.Past()
	if p.Born == h.Born {
		rest.Reruns = p.Reruns
		rest.Pending = slices.DeleteFunc(slices.Clone(p.Pending), func(seen StreamPosition) bool { return gone(&rest, seen, keys) })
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
// A date from before an accepted jump means nothing: the time may have been put back.
func (h *Header) LacksEnds(p *Past, keys Keys, now session.Date) bool {
	seen := p.EndsSeen()
	return seen.Generation >= now.Generation && seen.Milli > now.Milli-sweptWithin && h.MayShowEnded(keys, seen.Milli) &&
		!mutant.On("a token's time is ignored")
}
