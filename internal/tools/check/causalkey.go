package check

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sort"

	"tagalong/internal/tools/history"
)

// causalKey is all the writes to one key of a causal group.
type causalKey struct {
	key     key
	initial cell
	lasts   history.Time            // see sample
	writes  []*causalWrite          // by start
	byValue map[cell][]*causalWrite // of a register, by start
	takes   []*causalWrite
	newest  *causalWrite // the last to be placed, which nothing can have replaced, if no other gives its value
	begun   []totals     // of a counter: the sums of writes[:i]
	chains  map[int32][]link
	highest string // of the stamps so far placed
	finals  []view
}

// totals sums a counter's adds by sign.
type totals struct{ up, down int64 }

func (t totals) plus(n int64) totals { return totals{t.up + max(n, 0), t.down + min(n, 0)} }

// link is a write in its chain, with the sums of the chain's writes up to it.
type link struct {
	*causalWrite
	sums totals
}

func newCausalKey(k key, initial cell, lasts history.Time) *causalKey {
	return &causalKey{key: k, initial: initial, lasts: lasts, byValue: map[cell][]*causalWrite{}, chains: map[int32][]link{}}
}

// expect takes in a write before the replay, since with unsure clocks a read may seem to end before its source began.
func (h *causalKey) expect(w *causalWrite) {
	h.writes = append(h.writes, w)
	if w.verb == take {
		h.takes = append(h.takes, w)
	}
	if !h.key.counter {
		h.byValue[w.new] = append(h.byValue[w.new], w)
	}
}

func (h *causalKey) place(w *causalWrite) {
	chain := h.chains[w.past.own.chain]
	next := link{causalWrite: w}
	if len(chain) > 0 {
		next.sums = chain[len(chain)-1].sums
	}
	next.sums = next.sums.plus(w.n)
	h.chains[w.past.own.chain] = append(chain, next)
	if h.newest = nil; len(h.byValue[w.new]) == 1 && w.new != h.initial && w.new.set && (w.stamp == "" || w.stamp > h.highest) {
		h.newest = w
	}
	h.highest = max(h.highest, w.stamp)
}

// within visits each chain's part in a past.
func (h *causalKey) within(p past, visit func([]link)) {
	upTo := func(chain []link, reach int32) {
		if n := sort.Search(len(chain), func(i int) bool { return chain[i].past.own.position > reach }); n > 0 {
			visit(chain[:n])
		}
	}
	if len(h.chains) <= len(p.others) {
		for id, chain := range h.chains {
			upTo(chain, p.reach(id))
		}
		return
	}
	upTo(h.chains[p.own.chain], p.own.position)
	for _, m := range p.others {
		if m.chain != p.own.chain {
			upTo(h.chains[m.chain], m.position)
		}
	}
}

// known gives the last write of each chain that a past holds and can rely on, other than one that may be nil.
func (h *causalKey) known(p past, until history.Time, except *causalWrite) (writes []*causalWrite) {
	h.within(p, func(chain []link) {
		for _, l := range slices.Backward(chain) {
			if l.doubtAt > until && l.causalWrite != except {
				writes = append(writes, l.causalWrite)
				return
			}
		}
	})
	return writes
}

// checkValue demands that a register's value came from a write that none of the known ones had replaced.
// It gives that write, if only one fits.
func (v view) checkValue(known []*causalWrite) (source *causalWrite, wrong *Finding) {
	if v.expired(known) {
		return nil, nil
	}
	fitting := 0
	candidates := v.byValue[v.seen]
	for i, w := range slices.Backward(candidates) {
		if !v.mayShow(w, known) {
			continue
		}
		// Among many writes of one value, the search for a sole source isn't worth its time.
		if fitting++; fitting > 1 || w.past.own.position == 0 || i > 16 {
			return nil, nil
		}
		source = w
	}
	if v.seen == v.initial && len(known) == 0 {
		return nil, nil
	}
	if source != nil {
		return source, nil
	}
	slices.SortFunc(known, latestFirst)
	for _, newer := range known {
		if v.seen == v.initial || slices.ContainsFunc(candidates, func(w *causalWrite) bool { return w.precedes(newer) }) {
			return nil, v.wrong("though it had to know of this later write", newer.attempts[0])
		}
	}
	return nil, v.wrong("which nobody had written")
}

func latestFirst(a, b *causalWrite) int {
	return cmp.Or(cmp.Compare(b.start, a.start), cmp.Compare(a.past.own.chain, b.past.own.chain))
}

// mayShow reports whether a write had begun, and none of the known ones had replaced it.
func (v view) mayShow(w *causalWrite, known []*causalWrite) bool {
	return w.start <= v.until && !slices.ContainsFunc(known, w.precedes)
}

// expired reports whether the view shows an absence that a write's expiry can explain.
func (v view) expired(known []*causalWrite) bool {
	if v.lasts == 0 || v.seen.set {
		return false
	}
	return len(known) == 0 && v.initial.set || slices.ContainsFunc(v.writes, func(w *causalWrite) bool {
		return w.start+v.lasts < v.until && !slices.ContainsFunc(known, w.precedes)
	})
}

func (w *causalWrite) precedes(other *causalWrite) bool {
	if w.stamp != "" && other.stamp != "" {
		return other.outstamps(w.request)
	}
	return w != other && !other.mayBeStale() && w.past.own.position > 0 && w.start <= other.start && other.past.holds(w.past.own)
}

// checkCount demands that a count holds the adds that its client knew of, and no more than had begun.
func (v view) checkCount(knew past, s *session, remember bool) *Finding {
	if len(v.takes) > 0 {
		return v.checkTaken(func(w *causalWrite) bool {
			return w.past.own.position > 0 && knew.holds(w.past.own)
		})
	}
	begun := v.begunBy(v.until)
	least, most := v.initial.n+begun.down, v.initial.n+begun.up
	v.within(knew, func(chain []link) {
		sums := chain[len(chain)-1].sums
		least, most = least+sums.up, most+sums.down
	})
	if last, ok := s.counts[v.key]; ok && begun.down == 0 {
		least = max(least, last)
	}
	if v.seen.n < least || v.seen.n > most {
		return v.wrong(fmt.Sprintf("but what its client had done and seen allows only %d to %d", least, most))
	}
	if remember {
		if s.counts == nil {
			s.counts = map[key]int64{}
		}
		s.counts[v.key] = v.seen.n
	}
	return nil
}

func (h *causalKey) begunBy(t history.Time) totals {
	if h.begun == nil {
		sort.SliceStable(h.writes, func(i, j int) bool { return h.writes[i].start < h.writes[j].start })
		h.begun = []totals{{}}
		for i, w := range h.writes {
			h.begun = append(h.begun, h.begun[i].plus(w.n))
		}
	}
	return h.begun[sort.Search(len(h.writes), func(i int) bool { return h.writes[i].start > t })]
}

// lastRequired gives the last write of each chain that the final state must hold.
func (h *causalKey) lastRequired() (last []*causalWrite) {
	for _, chain := range h.chains {
		for _, l := range slices.Backward(chain) {
			if l.required {
				last = append(last, l.causalWrite)
				break
			}
		}
	}
	return last
}

// checkFinal demands that the final reads agree, and hold every write that was acknowledged and not excused.
func (h *causalKey) checkFinal(ctx context.Context) *Finding {
	last := h.lastRequired()
	// A key may expire between two final reads.
	finals := slices.DeleteFunc(h.finals, func(v view) bool { return v.expired(last) })
	if len(finals) == 0 {
		return nil
	}
	v := finals[0]
	for _, other := range finals {
		if other.seen != v.seen {
			return violation(Converges, fmt.Sprintf("one final read saw %s, and another %s", h.key.show(v.seen), h.key.show(other.seen)), v.op, other.op)
		}
	}
	if !h.key.counter {
		_, wrong := v.checkValue(last)
		return wrong
	}
	if len(h.takes) > 0 {
		return v.checkTaken(func(w *causalWrite) bool { return w.required })
	}
	var optional unknownWrites
	sum := h.initial.n
	for _, w := range h.writes {
		if w.required {
			sum += w.n
		} else {
			optional.add(w.action, w.start)
		}
	}
	explained := false
	s := search{ctx: ctx, unknown: &optional, prefer: largestFirst, effort: math.MaxInt, loose: true}
	s.sums(s.offers(world{}, v.until), v.seen.n-sum, v.seen.n-sum, func(int64) bool { explained = true; return false })
	switch {
	case explained:
		return nil
	case ctx.Err() != nil:
		return undecided(ctx)
	}
	return v.wrong(fmt.Sprintf("but the acknowledged writes make %d, and no choice of the unsure ones makes up the difference", sum))
}
