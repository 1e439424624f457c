package placement

import (
	"slices"
	"time"

	"tagalong/internal/member"
)

// A Twin stands in for a Planner on another thread. It has an atlas of its own, since plans fill one in as they go.
type Twin struct {
	planner   Planner
	atlas     *atlas
	originals []*node // of the atlas's nodes
	gauged    int
	gauges    []gaugeCopy
	bar       float32 // at the Detach
}

type gaugeCopy struct{ to, from *gauge }

// Detach gives a planner that knows all that p does, and shares with it only what UpdateMembers changes.
func (t *Twin) Detach(p *Planner, health Health) *Planner {
	if t.atlas == nil || t.gauged != len(p.gauges) || !slices.Equal(t.originals, p.indexed.nodes) {
		t.atlas, t.gauges = p.indexed.blankCopy(p.selfID)
		t.originals, t.gauged = slices.Clone(p.indexed.nodes), len(p.gauges)
	} else if t.planner.pings != p.pings {
		for _, g := range t.gauges {
			*g.to = *g.from
		}
	}
	t.planner, t.bar = *p, p.pressure.bar
	t.planner.indexed, t.planner.health, t.planner.budget.spent = t.atlas, health, spending{}
	return &t.planner
}

// Attach counts what the twin has planned against p's budget, and raises p's bar for shedding as the twin's has risen.
func (t *Twin) Attach(p *Planner, now time.Duration) {
	if spent := t.planner.budget.spent; spent != (spending{}) {
		p.budget.pay(spent, now)
	}
	if bar := t.planner.pressure.bar; bar != t.bar {
		p.pressure.bar *= bar / t.bar
	}
}

// blankCopy has the same members, and nothing that was derived from them.
func (a *atlas) blankCopy(self member.ID) (blank *atlas, gauges []gaugeCopy) {
	blank = newAtlas()
	blank.metros, blank.metroNumbers, blank.domainNumbers = make([]metro, len(a.metros)), a.metroNumbers, a.domainNumbers
	for _, original := range a.nodes {
		n := &node{traits: original.traits}
		if original.gauge != nil {
			n.gauge = new(*original.gauge)
			gauges = append(gauges, gaugeCopy{n.gauge, original.gauge})
		}
		blank.byID[n.id] = n
		for _, list := range blank.listsOf(n) {
			*list = append(*list, n)
		}
	}
	blank.resurvey(self)
	return blank, gauges
}
