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

func (p Plan) withOtherLevels(rng *rand.Rand) Plan {
	p.otherLevels = true
	for i := range p.Kinds {
		p.Kinds[i] = Pick(rng, GroupKind{"presence", call.Strict}, GroupKind{"presence", call.Bounded},
			GroupKind{"inventory", call.Causal}, GroupKind{"inventory", call.Causal}, GroupKind{"inventory", call.Bounded})
	}
	return p
}

// mustNotDeny holds the reply to a repeat against what was known of its write when it was sent.
func (c *Client) mustNotDeny(r *Request, saved bool, reply call.Reply) {
	if saved && reply.Err != nil && reply.Err.Code == call.FunctionError && !reply.Err.MaybeApplied {
		c.Failf("%s of %s was saved under the ID %s, and its repeat is refused as not applied", r.Method, r.Group, r.ID)
	}
	r.saved = r.saved || r.ID != "" && reply.Saved == call.SavedYes
}

// judgeFirstReads demands that a healed cluster converges unaided. A write would tell a deposed owner of its fate.
func (w *World) judgeFirstReads() {
	w.Pass(ConvergeWithin)
	firsts := w.FinalReads()
	if report := w.Judge(); !report.Passed() {
		w.Failf("before any write since the healing: %s", report.Findings[0])
	}
	for _, op := range firsts {
		op.Final = false
	}
}

// writeAcrossACut sends writes to a site that knows that it is cut off. The drawn faults seldom bring that about.
func (w *World) writeAcrossACut() {
	i := slices.IndexFunc(w.Groups, func(g *TrackedGroup) bool { return g.Level == call.Causal })
	if i < 0 {
		return
	}
	g, order := w.Groups[i], w.Rand.Perm(len(w.Machines))
	site := w.Machines[order[0]]
	c := w.NewClient(site)
	c.Must(c.Invent(g, true), site, ProgressWithin)
	w.Pass(time.Second)
	defer w.Sever(&Cut{Blocks: func(from, to *Machine) bool { return (from == site) != (to == site) }})()
	w.Pass(2 * time.Second)
	for range 8 {
		r := c.Invent(g, true)
		Outcome(w, func(then func(call.Reply)) { c.Attempt(r, site, 2*time.Second, then) })
	}
}
