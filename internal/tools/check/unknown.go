package check

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"tagalong/internal/tools/history"
)

// unknownWrites are the writes to one key that may have taken effect, or may yet.
// Those with the same action are interchangeable, so they are used up in the order of their starts.
type unknownWrites struct {
	kinds []unknownKind
	index map[action]int
}

type unknownKind struct {
	action
	starts []history.Time // ascending
}

func (u *unknownWrites) add(a action, start history.Time) {
	i, ok := u.index[a]
	if !ok {
		if u.index == nil {
			u.index = map[action]int{}
		}
		i, u.index[a] = len(u.kinds), len(u.kinds)
		u.kinds = append(u.kinds, unknownKind{action: a})
	}
	at, _ := slices.BinarySearch(u.kinds[i].starts, start)
	u.kinds[i].starts = slices.Insert(u.kinds[i].starts, at, start)
}

// world is one way that things may stand.
type world struct {
	value     cell
	used      string       // how many of each kind of unknown write took effect: four bytes each, or empty for none
	notBefore history.Time // the latest start among those
	moved     totals       // in a loose search, by how much unknown writes have changed a counter
}

// offer is the writes of one kind that a world may still use.
type offer struct {
	action
	kind   int
	starts []history.Time
	taken  int
}

// search explains answers by unknown writes.
type search struct {
	ctx     context.Context
	unknown *unknownWrites
	limit   int                  // of worlds
	prefer  func(a, b offer) int // orders the offers
	effort  int                  // what is left of it
	room    int                  // the bytes left for Porcupine's states; the search ends below zero
	plan    plan
	// A loose search explains each answer from all the writes that had begun, and holds only their sum to what was on offer.
	loose    bool
	cutShort bool // some world was left out
}

// Which writes to use up first is a guess, so there are several.
func newestFirst(a, b offer) int {
	return cmp.Compare(b.starts[len(b.starts)-1], a.starts[len(a.starts)-1])
}
func largestFirst(a, b offer) int   { return cmp.Compare(max(b.n, -b.n), max(a.n, -a.n)) }
func commonestFirst(a, b offer) int { return cmp.Compare(len(b.starts), len(a.starts)) }

// spend reports whether the search may go on.
func (s *search) spend() bool {
	if s.effort--; s.effort < 0 || s.effort%1024 == 0 && s.ctx.Err() != nil {
		s.effort, s.cutShort = 0, true
		return false
	}
	return true
}

// advance gives the worlds that may follow a step.
func (s *search) advance(worlds []world, k key, st *step) []world {
	next := make([]world, 0, len(worlds))
	var seen map[world]bool
	keep := func(w world) (more bool) {
		after, fits := st.apply(w.value)
		if w.value = after; !fits || seen[w] {
			return true
		}
		if len(next) == s.limit {
			s.cutShort = true
			return false
		}
		if next = append(next, w); seen != nil {
			seen[w] = true
		}
		return true
	}
	if len(worlds) > 1 || s.loose {
		seen = map[world]bool{}
	}
	for _, w := range worlds {
		if st.ret < w.notBefore {
			continue
		}
		// A write that isn't needed yet can as well take effect later.
		if _, fits := st.apply(w.value); fits {
			keep(w)
			continue
		}
		if s.effort -= len(s.unknown.kinds); !s.spend() {
			break
		}
		offers := s.plan.allowed(st, s.offers(w, st.ret))
		if k.counter {
			least, most := st.needs()
			s.sums(offers, least-w.value.n, most-w.value.n, func(sum int64) bool {
				n := w.value.n + sum
				spent := slices.ContainsFunc(offers, func(o offer) bool { return o.verb == spend && o.taken > 0 })
				next, possible := s.after(w, offers, cell{n: n})
				return spent && n < 0 || !possible || keep(next)
			})
		} else {
			s.chains(offers, w.value, st, func(value cell) bool {
				next, _ := s.after(w, offers, value)
				return keep(next)
			})
		}
	}
	return next
}

// offers lists what had begun by a deadline.
func (s *search) offers(w world, deadline history.Time) []offer {
	var offers []offer
	for i, kind := range s.unknown.kinds {
		starts := kind.starts
		if w.used != "" {
			starts = starts[binary.BigEndian.Uint32([]byte(w.used[4*i:4*i+4])):]
		}
		if begun, _ := slices.BinarySearch(starts, deadline+1); begun > 0 {
			offers = append(offers, offer{action: kind.action, kind: i, starts: starts[:begun]})
		}
	}
	slices.SortStableFunc(offers, s.prefer)
	return offers
}

// after gives w with a new value, which the taken offers made.
func (s *search) after(w world, offers []offer, value cell) (_ world, possible bool) {
	change := value.n - w.value.n
	if w.value = value; s.loose {
		var offered totals
		for _, o := range offers {
			offered = offered.plus(o.n * int64(len(o.starts)))
		}
		w.moved = w.moved.plus(change)
		return w, w.moved.up <= offered.up && w.moved.down >= offered.down
	}
	used := make([]byte, 4*len(s.unknown.kinds))
	copy(used, w.used)
	for _, o := range offers {
		if o.taken > 0 {
			binary.BigEndian.PutUint32(used[4*o.kind:], binary.BigEndian.Uint32(used[4*o.kind:])+uint32(o.taken))
			w.notBefore = max(w.notBefore, o.starts[o.taken-1])
		}
	}
	w.used = string(used)
	return w, true
}

// chains yields the values that fit a step and that a series of offers leads to: perhaps a put, and then swaps.
func (s *search) chains(offers []offer, value cell, st *step, yield func(cell) bool) {
	const few = 12 // offers, of whose series all are tried. Among more, each value is reached in only one way
	var puts []*offer
	swaps := map[cell][]*offer{}
	for i := range offers {
		if o := &offers[i]; o.verb == put {
			puts = append(puts, o)
		} else {
			swaps[o.old] = append(swaps[o.old], o)
		}
	}
	thorough := len(offers) <= few
	s.cutShort = s.cutShort || !thorough && len(swaps) > 0 && !s.loose
	reached := map[cell]bool{value: true}
	var through func(next []*offer) (more bool)
	through = func(next []*offer) bool {
		for _, o := range next {
			if reached[o.new] {
				continue
			}
			_, fits := st.apply(o.new)
			o.taken, reached[o.new] = 1, !fits
			more := s.spend() && (fits && yield(o.new) || !fits && through(swaps[o.new]))
			if o.taken, reached[o.new] = 0, !fits && !thorough; !more {
				return false
			}
		}
		return true
	}
	through(slices.Concat(swaps[value], puts))
}

// sums yields the ways to take offers whose sum is from least to most, without going on from a sum that already is.
// A loose search leaves out most further ways to the same one.
func (s *search) sums(offers []offer, least, most int64, yield func(sum int64) bool) {
	const maxDeadEnds = 1 << 22 // to forget one costs only time
	// From offer i on, the sum can fall by down[i] and rise by up[i].
	down, up := make([]int64, len(offers)+1), make([]int64, len(offers)+1)
	for i, o := range slices.Backward(offers) {
		all := o.n * int64(len(o.starts))
		down[i], up[i] = down[i+1]+min(all, 0), up[i+1]+max(all, 0)
	}
	deadEnds, found, more := map[[2]int64]bool{}, 0, true
	var from func(i int, sum int64)
	from = func(i int, sum int64) {
		if least <= sum && sum <= most {
			found++
			more = yield(sum) && (!s.loose || least < most)
			return
		}
		here := [2]int64{int64(i), sum}
		if i == len(offers) || sum+up[i] < least || sum+down[i] > most || deadEnds[here] {
			return
		}
		o, before, enough := &offers[i], found, 0
		if o.n != 0 {
			gap := min(max(sum, least), most) - sum
			enough = int(min(max(gap/o.n, 0), int64(len(o.starts))))
		}
		// Counts that don't overshoot come first, so that few writes are used up.
		for try := 0; try <= len(o.starts) && more; try++ {
			if o.taken = try; try <= enough {
				o.taken = enough - try
			}
			if more = s.spend(); more {
				from(i+1, sum+o.n*int64(o.taken))
			}
		}
		o.taken = 0
		if (found == before || s.loose) && len(deadEnds) < maxDeadEnds {
			deadEnds[here] = true
		}
	}
	from(0, 0)
}
