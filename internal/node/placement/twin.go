package placement

import (
	"slices"
	"time"

	"tagalong/internal/member"
)

// A Twin stands in for a Planner on another thread, while that is only read. It has an atlas of its own, since plans fill one in as they go.
type Twin struct {
	planner   Planner
	atlas     *atlas
	originals []*node // of the atlas's nodes
	gauged    int
	bar       float32 // at the Fork
}

// Fork gives a planner that knows all that p does.
func (t *Twin) Fork(p *Planner) *Planner {
	if t.atlas == nil || t.gauged != len(p.gauges) || !slices.Equal(t.originals, p.indexed.nodes) {
		t.atlas, t.originals, t.gauged = p.indexed.blankCopy(p.selfID), slices.Clone(p.indexed.nodes), len(p.gauges)
	}
	t.planner, t.bar = *p, p.pressure.bar
	t.planner.indexed, t.planner.budget.spent = t.atlas, spending{}
	return &t.planner
}

// Join counts what the twin has planned against p's budget, and raises p's bar for shedding as the twin's has risen.
func (t *Twin) Join(p *Planner, now time.Duration) {
	if spent := t.planner.budget.spent; spent != (spending{}) {
		p.budget.pay(spent, now)
	}
	if bar := t.planner.pressure.bar; bar != t.bar {
		p.pressure.bar *= bar / t.bar
	}
}

// blankCopy has the same members, and nothing that was derived from them.
func (a *atlas) blankCopy(self member.ID) *atlas {
	blank := newAtlas()
	blank.metros, blank.metroNumbers, blank.domainNumbers = make([]metro, len(a.metros)), a.metroNumbers, a.domainNumbers
	for _, original := range a.nodes {
		n := &node{traits: original.traits, gauge: original.gauge}
		blank.byID[n.id] = n
		for _, list := range blank.listsOf(n) {
			*list = append(*list, n)
		}
	}
	blank.resurvey(self)
	return blank
}
