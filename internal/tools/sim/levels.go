package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"tagalong/internal/call"
)

// LevelsFrom is the first of the seeds whose groups aren't at their functions' levels. Entries then guess levels wrongly,
// and causal and bounded writes may be refused.
const LevelsFrom = 7 * TwoDisksFrom

func (p plan) withOtherLevels(rng *rand.Rand) plan {
	p.otherLevels = true
	for i := range p.kinds {
		p.kinds[i] = pick(rng, groupKind{"presence", call.Strict}, groupKind{"presence", call.Bounded},
			groupKind{"inventory", call.Causal}, groupKind{"inventory", call.Causal}, groupKind{"inventory", call.Bounded})
	}
	return p
}

// mustNotDeny holds the reply to a repeat against what was known of its write when it was sent.
func (c *client) mustNotDeny(r *request, saved bool, reply call.Reply) {
	if saved && reply.Err != nil && reply.Err.Code == call.FunctionError && !reply.Err.MaybeApplied {
		c.failf("%s of %s was saved under the ID %s, and its repeat is refused as not applied", r.method, r.Group, r.id)
	}
	r.saved = r.saved || r.id != "" && reply.Saved == call.SavedYes
}

// judgeFirstReads demands that a healed cluster converges unaided. A write would tell a deposed owner of its fate.
func (w *world) judgeFirstReads() {
	w.pass(convergeWithin)
	firsts := w.finalReads()
	if report := w.judge(); !report.Passed() {
		w.failf("before any write since the healing: %s", report.Findings[0])
	}
	for _, op := range firsts {
		op.Final = false
	}
}

// writeAcrossACut sends writes to a site that knows that it is cut off. The drawn faults seldom bring that about.
func (w *world) writeAcrossACut() {
	i := slices.IndexFunc(w.groups, func(g *group) bool { return g.level == call.Causal })
	if i < 0 {
		return
	}
	g, order := w.groups[i], w.rand.Perm(len(w.machines))
	site := w.machines[order[0]]
	c := w.newClient(site)
	c.must(c.invent(g, true), site, progressWithin)
	w.pass(time.Second)
	defer w.sever(&cut{blocks: func(from, to *machine) bool { return (from == site) != (to == site) }})()
	w.pass(2 * time.Second)
	for range 8 {
		r := c.invent(g, true)
		outcome(w, func(then func(call.Reply)) { c.attempt(r, site, 2*time.Second, then) })
	}
}
