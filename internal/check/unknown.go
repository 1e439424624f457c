package check

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"tagalong/internal/history"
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
	ctx      context.Context
	unknown  *unknownWrites
	limit    int  // of worlds
	reuse    bool // writes are not used up
	cutShort bool // some world was left out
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
	if len(worlds) > 1 || s.reuse {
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
		offers := s.offers(w, st.ret)
		if k.counter {
			least, most := st.needs()
			sums(s.ctx, offers, least-w.value.n, most-w.value.n, s.reuse, func(sum int64) bool {
				n := w.value.n + sum
				spent := slices.ContainsFunc(offers, func(o offer) bool { return o.verb == spend && o.taken > 0 })
				return spent && n < 0 || keep(s.after(w, offers, cell{n: n}))
			})
		} else {
			chains(s.ctx, offers, []cell{w.value}, st, func(value cell) bool { return keep(s.after(w, offers, value)) })
		}
	}
	return next
}

// offers lists what had begun by a deadline, the most recent first: those are the likeliest to have just taken effect.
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
	slices.SortStableFunc(offers, func(a, b offer) int { return cmp.Compare(b.starts[len(b.starts)-1], a.starts[len(a.starts)-1]) })
	return offers
}

// after gives w with a new value, which the taken offers made.
func (s *search) after(w world, offers []offer, value cell) world {
	w.value = value
	if s.reuse {
		return w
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
	return w
}

// chains yields the values that fit a step and that a series of offers leads to, from the last value of path.
func chains(ctx context.Context, offers []offer, path []cell, st *step, yield func(cell) bool) (more bool) {
	for i := range offers {
		o := &offers[i]
		// A put would make the writes before it pointless.
		follows := o.verb == put && len(path) == 1 || o.verb == cas && o.old == path[len(path)-1]
		if !follows || slices.Contains(path, o.new) {
			continue
		}
		o.taken++
		if _, fits := st.apply(o.new); fits {
			more = yield(o.new)
		} else {
			more = chains(ctx, offers, append(path, o.new), st, yield)
		}
		if o.taken--; !more || ctx.Err() != nil {
			return false
		}
	}
	return true
}

// sums yields the ways to take offers whose sum is from least to most, without going on from a sum that already is.
// If only the sums matter, it leaves out most further ways to the same one.
func sums(ctx context.Context, offers []offer, least, most int64, onlySums bool, yield func(sum int64) bool) {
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
			more = yield(sum) && ctx.Err() == nil && (!onlySums || least < most)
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
			from(i+1, sum+o.n*int64(o.taken))
		}
		o.taken = 0
		if found == before || onlySums {
			deadEnds[here] = true
			more = more && ctx.Err() == nil
		}
	}
	from(0, 0)
}
