package outbox

import (
	"maps"
	"time"

	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/outbound"
)

const (
	maxDeliveries = 32 // to different groups at once, from one
	// Messages may breed faster than they run. With so many under way, a node's groups send one at a time, and then wait in line.
	manyDeliveries, mostDeliveries = 256, 1024
	mostToOne                      = mostDeliveries / 8
	mostMessageBytes               = 16 << 20

	silentFor, mostSilent = time.Minute, 1 << 16
)

// deliveries shares out the attempts that a node may have under way.
//
// One at a receiver that is out keeps its place for seconds. So no receiver gets more than a part of the places. One that has
// left an attempt unanswered is silent until it answers: it gets one attempt at a time, from places that the others don't need.
// Endpoints may be slow at any time, so they have places of their own too.
type deliveries struct {
	weight                       int // of an attempt: each lane has a part of the places
	usual, toSilent, toEndpoints places
	to, retriesTo                map[state.Group]places
	silentUntil                  map[state.Group]time.Duration
	tidyAt                       time.Duration
}

// places counts some attempts under way, and their arguments' bytes.
type places struct{ taken, bytes int }

func (p places) below(most int) bool { return p.taken < most && p.bytes < mostMessageBytes }

func (p places) plus(attempts, bytes int) places {
	return places{p.taken + attempts, p.bytes + attempts*bytes}
}

func newDeliveries(lanes int) deliveries {
	return deliveries{weight: lanes, to: map[state.Group]places{}, retriesTo: map[state.Group]places{}, silentUntil: map[state.Group]time.Duration{}}
}

func (d *deliveries) silent(to state.Group, now time.Duration) bool { return now < d.silentUntil[to] }

// roomFor reports whether a group that has attempts under way at some receivers may begin one at another that isn't silent.
func (d *deliveries) roomFor(delivering []state.Group, now time.Duration) bool {
	usual := 0
	for _, to := range delivering {
		if !d.silent(to, now) && !to.Endpoint() {
			usual++
		}
	}
	if usual == 0 {
		return d.usual.below(mostDeliveries)
	}
	return usual < maxDeliveries && d.usual.below(manyDeliveries)
}

// roomAt counts a retry's like twice, so that retries, which may all hang, leave half of an endpoint's places.
func (d *deliveries) roomAt(w want, now time.Duration) bool {
	to := w.to
	own, all := d.to[to], d.toEndpoints
	if retries := d.retriesTo[to]; w.retry && !mutant.On("retries take all of a node's places") {
		own = places{own.taken + retries.taken, own.bytes + retries.bytes}
	}
	if d.silent(to, now) {
		return own.taken == 0 && d.toSilent.below(mostDeliveries)
	}
	return own.taken < mostToOne &&
		(!to.Endpoint() || outbound.WithinShare(own.taken, all.taken, mostDeliveries) && outbound.WithinShare(own.bytes, all.bytes, mostMessageBytes))
}

// begin takes a place, and gives what frees it.
func (d *deliveries) begin(w want, bytes int, now time.Duration) (end func()) {
	to, p := w.to, &d.usual
	if d.silent(to, now) {
		p = &d.toSilent
	} else if to.Endpoint() {
		p = &d.toEndpoints
	}
	count := func(attempts int) {
		*p = p.plus(attempts, bytes)
		if addPlaces(d.to, to, attempts, bytes); w.retry {
			addPlaces(d.retriesTo, to, attempts, bytes)
		}
	}
	count(d.weight)
	return func() { count(-d.weight) }
}

func addPlaces(of map[state.Group]places, to state.Group, attempts, bytes int) {
	if of[to] = of[to].plus(attempts, bytes); of[to].taken == 0 {
		delete(of, to)
	}
}

// note takes in whether a receiver has answered an attempt.
func (d *deliveries) note(to state.Group, heard bool, now time.Duration) {
	if now >= d.tidyAt {
		d.tidyAt = now + silentFor
		maps.DeleteFunc(d.silentUntil, func(_ state.Group, until time.Duration) bool { return now >= until })
	}
	if heard {
		delete(d.silentUntil, to)
	} else if len(d.silentUntil) < mostSilent {
		d.silentUntil[to] = now + silentFor
	}
}
