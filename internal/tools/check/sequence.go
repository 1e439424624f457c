package check

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tagalong/internal/tools/history"
)

// Every write that reads runs at the owner, and all sessions meet a key's writes in one order.

// readingWrites holds the writes that read to one order, as in a strict group.
// A portable one may reach the owner long after its answer, or lose to a higher stamp, so it takes effect at any time after its start, or never.
func (g *group) readingWrites(ctx context.Context, requests []*request) *Finding {
	read := map[key]bool{}
	for _, r := range requests {
		read[r.key] = read[r.key] || r.writes() && r.verb != put
	}
	var writes []*request
	for _, r := range requests {
		if r.writes() && read[r.key] {
			w := *r
			if w.portable && w.fate == done {
				w.fate, w.answer = unknown, nil
			}
			writes = append(writes, &w)
		}
	}
	if len(writes) == 0 {
		return nil
	}
	found := g.ordered(ctx, writes)
	if found != nil && found.Rule != Undecided {
		found.Rule, found.Detail = CausalOrder, "the writes that read must run one after another: "+found.Detail
	}
	return found
}

// succession says that a session made or saw one write to a key, and then another.
type succession struct {
	to *causalWrite
	op *history.Op // by which it met the second
}

// meet notes that a session has made or seen a write, after whichever it last met of that key.
func (s *session) meet(w *causalWrite, op *history.Op) {
	if s.last == nil {
		s.last = map[key]*causalWrite{}
	}
	last := s.last[w.key]
	if s.last[w.key] = w; last != nil && last != w && !slices.ContainsFunc(last.next, func(n succession) bool { return n.to == w }) {
		last.next = append(last.next, succession{w, op})
	}
}

// checkOrder demands that one order of a register's writes explains what every session has met, and ends in the final value.
func (h *causalKey) checkOrder() *Finding {
	before := map[*causalWrite]int{}
	for _, w := range h.writes {
		for _, n := range w.next {
			before[n.to]++
		}
	}
	placed := slices.DeleteFunc(slices.Clone(h.writes), func(w *causalWrite) bool { return before[w] > 0 })
	for i := 0; i < len(placed); i++ {
		for _, n := range placed[i].next {
			if before[n.to]--; before[n.to] == 0 {
				placed = append(placed, n.to)
			}
		}
	}
	if len(placed) < len(h.writes) {
		ops := h.cycle(func(w *causalWrite) bool { return before[w] > 0 })
		return violation(CausalOrder, fmt.Sprintf("a replaced value of %q came back: no order of its writes explains these calls", h.key.name), ops...)
	}
	for _, v := range h.finals {
		sources := h.byValue[v.seen]
		if !v.seen.set || v.seen == h.initial || len(sources) != 1 {
			continue
		}
		for _, n := range sources[0].next {
			if n.to.required || n.to.doubtAt == never {
				return v.wrong("though a client had seen that replaced", n.op)
			}
		}
	}
	return nil
}

// cycle gives the calls of one among the writes that found no place, each of which follows another such.
func (h *causalKey) cycle(unplaced func(*causalWrite) bool) (ops []*history.Op) {
	from, by := map[*causalWrite]*causalWrite{}, map[*causalWrite]*history.Op{}
	for _, w := range h.writes {
		for _, n := range w.next {
			if unplaced(w) {
				from[n.to], by[n.to] = w, n.op
			}
		}
	}
	first := h.writes[slices.IndexFunc(h.writes, unplaced)]
	for range from { // so many steps back lead into a cycle
		first = from[first]
	}
	for w := first; ops == nil || w != first; w = from[w] {
		ops = append(ops, by[w])
	}
	slices.SortFunc(ops, func(a, b *history.Op) int { return cmp.Compare(a.Start, b.Start) })
	return ops
}
