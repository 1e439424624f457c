package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
)

// keepOut has so many of the edges out at every moment, each for 1 to 30 s.
func (w *metro) keepOut(edges []*machine, count int) {
	out := map[*machine]bool{}
	var next func()
	next = func() {
		m := pick(w.rand, slices.DeleteFunc(slices.Clone(edges), func(m *machine) bool { return out[m] })...)
		wake := m.pause()
		out[m] = true
		w.after(time.Duration(math.Pow(30, w.rand.Float64())*float64(time.Second)), func() {
			wake()
			next()
			delete(out, m)
		})
	}
	for range count {
		next()
	}
}

// Every edge has minted names, so each set of seats that is mostly out may hide a group. -v prints the times.
func TestListsAreWholeWhileEdgesAreAlwaysOut(t *testing.T) {
	size, share, lists := 36, 0.17, 10 // more than 2%, or so small a city would have no such set
	if *large {
		size, share, lists = 1200, 0.02, 20
	}
	inMetro(t, size, func(w *metro) {
		edges, s := slices.Concat(w.edges, w.abroad), &stage{world: w.world, g: &group{Group: named("kv", "")}}
		for _, m := range edges {
			m.process.post(func() { m.process.node.Mint("kv", "", 1, call.Caller{}, func([]string, *call.Error) {}) })
			w.pass(5 * ms)
		}
		w.pass(5 * time.Second)
		w.keepOut(edges, int(share*float64(size)))
		regional := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m.Kind == member.Regional })]
		for range lists {
			w.pass(2 * time.Second)
			began := w.now
			if _, err := s.list(regional); err != nil {
				t.Error(err)
			}
			t.Log("a list took", (w.now - began).Round(100*ms))
		}
	})
}
