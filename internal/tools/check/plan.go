package check

import (
	"cmp"
	"slices"
)

// plan says how many unknown writes of each kind may explain each step. A nil plan allows any.
type plan map[*step]map[int]int

func (p plan) allowed(st *step, offers []offer) []offer {
	if p == nil {
		return offers
	}
	for i, o := range offers {
		offers[i].starts = o.starts[:min(len(o.starts), p[st][o.kind])]
	}
	return offers
}

// plan guesses which unknown writes made each jump between a counter's ranked answers. It proves nothing: the search verifies it.
//
// A search goes by time, so a large jump uses up the very writes that later small ones need. Here the smallest jump chooses first.
func (h *keyHistory) plan(s *search) plan {
	type jump struct {
		to *step
		by int64
	}
	var jumps []jump
	value := h.initial
	for i := range h.ranked {
		st := &h.ranked[i]
		if needed, _ := st.needs(); needed != value.n {
			jumps = append(jumps, jump{st, needed - value.n})
		}
		value = st.seen
	}
	slices.SortStableFunc(jumps, func(a, b jump) int { return cmp.Compare(max(a.by, -a.by), max(b.by, -b.by)) })

	left := search{ctx: s.ctx, unknown: &unknownWrites{kinds: slices.Clone(h.unknown.kinds)}, prefer: largestFirst, effort: s.effort}
	planned := plan{}
	for _, j := range jumps {
		offers := left.offers(world{}, j.to.ret)
		planned[j.to] = map[int]int{}
		left.sums(offers, j.by, j.by, func(int64) (more bool) {
			for _, o := range offers {
				if o.taken > 0 {
					// The latest go, since the earlier ones can serve more jumps.
					kind, begun := &left.unknown.kinds[o.kind], len(o.starts)
					kind.starts = slices.Concat(kind.starts[:begun-o.taken], kind.starts[begun:])
					planned[j.to][o.kind] = o.taken
				}
			}
			return false
		})
	}
	return planned
}
