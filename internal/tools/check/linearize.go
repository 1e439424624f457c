package check

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"tagalong/internal/tools/history"
)

// step is an event as it bears on one key.
type step struct {
	*event
	verb   verb // get, for a getAll
	seen   cell
	passed bool // some order of the others has led up to it
}

// apply gives the value after the step, if its answer fits the value before.
func (s *step) apply(before cell) (after cell, fits bool) {
	switch {
	case s.verb == put:
		return s.new, true
	case s.verb == cas && s.shown.refused:
		return before, before != s.old
	case s.verb == cas:
		return s.new, before == s.old
	case s.verb == get:
		return before, before == s.seen
	}
	least, most := s.needs()
	if s.shown.refused {
		return before, before.n <= most
	}
	return s.seen, before.n == least && (s.verb != spend || s.seen.n >= 0)
}

// needs gives the values of a counter that fit the step's answer.
func (s *step) needs() (least, most int64) {
	switch {
	case s.verb == get:
		return s.seen.n, s.seen.n
	case s.shown.refused:
		return 0, -s.n - 1
	}
	return s.seen.n - s.n, s.seen.n - s.n
}

// leaves gives the value after the step, if the step alone tells it.
func (s *step) leaves() (after cell, known bool) {
	if s.verb == put || s.verb == cas {
		return s.new, !s.shown.refused
	}
	return s.seen, !s.shown.refused
}

// keyHistory is all that happened to one key.
type keyHistory struct {
	key      key
	initial  cell
	ranked   []step
	floating []step
	unknown  unknownWrites
}

// Porcupine's memory grows with the square of a history's length, so a longer one is condensed.
const condenseAbove = 2048

func (h *keyHistory) add(s step) {
	if !s.ranked {
		h.floating = append(h.floating, s)
		return
	}
	// A read of what was just seen adds nothing, and reads of a whole group would repeat it for every key.
	if n := len(h.ranked); n > 0 && s.event.verb == getAll {
		if last, known := h.ranked[n-1].leaves(); known && last == s.seen {
			return
		}
	}
	h.ranked = append(h.ranked, s)
}

// run is one operation to Porcupine: steps with nothing between them.
type run struct {
	steps []step
	first int // the index in ranked, or -1
}

func (r run) is(s *step) bool { return &r.steps[0] == s }

func (h *keyHistory) operations() []porcupine.Operation {
	condense := len(h.ranked)+len(h.floating) > condenseAbove
	if condense {
		h.floating = slices.DeleteFunc(h.floating, h.fitsSomewhere)
	}
	slices.SortStableFunc(h.floating, func(a, b step) int { return cmp.Compare(a.call, b.call) })
	var operations []porcupine.Operation
	emit := func(steps []step, first int) {
		operations = append(operations, porcupine.Operation{Input: run{steps, first}, Call: int64(steps[0].call), Return: int64(steps[len(steps)-1].ret)})
	}
	first, begun, busyUntil := 0, 0, history.Time(math.MinInt64)
	for i := range h.ranked {
		last := i+1 == len(h.ranked)
		for ; !last && begun < len(h.floating) && h.floating[begun].call <= h.ranked[i+1].ret; begun++ {
			busyUntil = max(busyUntil, h.floating[begun].ret)
		}
		if last || !condense || busyUntil >= h.ranked[i].call {
			emit(h.ranked[first:i+1], first)
			first = i + 1
		}
	}
	for i := range h.floating {
		emit(h.floating[i:i+1], -1)
	}
	return operations
}

// fitsSomewhere reports whether a floating step changes nothing, and fits a value that the key is known to have had in its time.
func (h *keyHistory) fitsSomewhere(s step) bool {
	if !s.idle() {
		return false
	}
	next, _ := slices.BinarySearchFunc(h.ranked, s.call, func(r step, t history.Time) int { return cmp.Compare(r.ret, t) })
	for i := max(next-1, 0); i < len(h.ranked) && h.ranked[i].call <= s.ret; i++ {
		if value, known := h.ranked[i].leaves(); known {
			if _, fits := s.apply(value); fits {
				return true
			}
		}
	}
	return false
}

// verdict is how far a key was found to be linearizable.
type verdict uint8

const (
	unsettled verdict = iota
	broken
	ordered
	// loosely means that every answer can be explained and the sums agree, but no one assignment of the unknown writes was found.
	loosely
)

// linearize looks for an order of the key's steps.
//
// Unknown writes are no operations to Porcupine, which would try every subset of them. The model holds them back until
// an answer doesn't fit, and then carries on with some of the ways to explain it. To share out a counter's unknown adds among
// its jumps is NP-hard, so that search has a fixed effort; if it neither succeeds nor exhausts the choices, a plan is tried,
// and then the loose search decides.
func (h *keyHistory) linearize(ctx context.Context, room int) verdict {
	const effort, few, many, looseLimit = 1 << 22, 4, 64, 1 << 20
	operations := h.operations()
	room += len(operations) * stateBytes(len(operations), many, 0)
	for _, limit := range []int{few, many} {
		for _, prefer := range []func(a, b offer) int{newestFirst, largestFirst, commonestFirst} {
			s := search{ctx: ctx, unknown: &h.unknown, limit: limit, prefer: prefer, effort: effort, room: room}
			switch {
			case h.try(&s, operations):
				return ordered
			case ctx.Err() != nil || s.room < 0 && !s.cutShort:
				return unsettled
			case !s.cutShort:
				return broken
			}
		}
	}
	if h.key.counter {
		s := search{ctx: ctx, unknown: &h.unknown, limit: few, prefer: largestFirst, effort: effort, room: room}
		if s.plan = h.plan(&s); h.try(&s, operations) {
			return ordered
		}
	}
	s := search{ctx: ctx, unknown: &h.unknown, limit: looseLimit, prefer: largestFirst, effort: math.MaxInt, room: room, loose: true}
	switch {
	case h.try(&s, operations):
		return loosely
	case ctx.Err() != nil || s.room < 0 || s.cutShort:
		return unsettled
	}
	return broken
}

// belief is the model's state: which steps are done, and what may be true after them.
type belief struct {
	frontier
	worlds []world
	only   *step // if not nil, the one step to try next
}

func (h *keyHistory) believe(f frontier, worlds []world) *belief {
	only := h.due(&f, worlds)
	return &belief{f, worlds, only}
}

// stateBytes is about what Porcupine keeps for each state that it visits.
func stateBytes(operations, worlds, open int) int { return 256 + operations/8 + 64*worlds + 8*open }

func (h *keyHistory) try(s *search, operations []porcupine.Operation) bool {
	size := func(b *belief) int { return stateBytes(len(operations), len(b.worlds), len(b.open)) }
	model := porcupine.Model{
		Init: func() any {
			return h.believe(frontier{}, []world{{value: h.initial, notBefore: math.MinInt64}})
		},
		Step: func(state, input, _ any) (bool, any) {
			b, r := state.(*belief), input.(run)
			if s.room < 0 || r.first >= 0 && r.first != b.next || b.only != nil && !r.is(b.only) {
				return false, nil
			}
			worlds := b.worlds
			for i := range r.steps {
				// Carrying many worlds along is effort too.
				s.effort -= len(worlds) / 8
				if worlds = s.advance(worlds, h.key, &r.steps[i]); len(worlds) == 0 {
					return false, nil
				}
				r.steps[i].passed = true
			}
			b = h.believe(b.past(r), worlds)
			s.room -= size(b)
			return true, b
		},
		Equal: func(a, b any) bool {
			same := slices.Equal(a.(*belief).worlds, b.(*belief).worlds)
			if same && s.room >= 0 {
				s.room += size(a.(*belief)) // Porcupine drops a state that it has met before
			}
			return same
		},
	}
	deadline, _ := s.ctx.Deadline()
	switch porcupine.CheckOperationsTimeout(model, operations, max(time.Until(deadline), 1)) {
	case porcupine.Ok:
		return true
	case porcupine.Unknown:
		<-s.ctx.Done()
	}
	return false
}

func (h *keyHistory) firstUnreached() *step {
	steps := slices.Concat(h.ranked, h.floating)
	first := &steps[len(steps)-1]
	for i := range slices.Backward(steps) {
		if s := &steps[i]; !s.passed && (first.passed || s.ret <= first.ret) {
			first = s
		}
	}
	return first
}
