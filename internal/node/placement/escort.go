package placement

import (
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
)

// A few callers who travel together, and don't say so, jump from entry to entry as a crowd does. But they don't come back.
const (
	trailLength = 5 // entries
	// A causal group's first call at a cell may have to wait for the last cell's writes too, so it keeps closer.
	causalLead = 5.0 // ms of round trip
)

// Escort moves a group whose callers are on their way somewhere, before they get out of reach. It is for when Decide has no plan.
// A group that is only told of its caller's arrivals is left to that, which has weighed them.
func (p *Planner) Escort(g Group, now time.Duration) (Plan, bool) {
	t, a := g.Tally, p.atlas()
	if p.policy != Follow || !p.model.measured || g.System || t == nil || !t.Called() || t.isPinned(now) || p.Spent(now) {
		return Plan{}, false
	}
	entry, leastTrail := a.byID[t.entries[0]], 4
	if g.Level == call.Causal {
		leastTrail = 3
	}
	if a.self == nil || entry == nil || p.roundTrip(a.self, entry) < causalLead || g.Bytes > copyBytes || a.trail(t) < leastTrail {
		return Plan{}, false
	}
	s := search{Planner: p, demand: demandAt(entry)}
	s.begin(g)
	if s.held.size != len(g.Voters) || !s.mayOwn(entry) || s.standsIn(entry) || g.Level != call.Causal && s.delay(&s.held, &s.demand) <= s.late() {
		return Plan{}, false
	}
	to := s.around(entry).layout
	if to.size == 0 {
		return Plan{}, false
	}
	p.budget.spend(g.Bytes*int64(s.copies(&to)), now)
	t.left, t.held, t.marks = p.selfID, now+loneStay, t.marks&^pinned
	return Plan{Voters: to.ids(), Reason: ReasonLate}, true
}

// trail counts the latest entries if each is farther back than the last, and is zero if the callers are going nowhere.
// They may straddle two cells for a moment.
func (a *atlas) trail(t *Tally) int {
	seen, returns := make([]member.ID, 0, trailLength), 0
	head, behind, oldest := a.byID[t.entries[0]], -1.0, t.entries[0]
	for i, id := range t.entries {
		if id == 0 || len(seen) == trailLength {
			break
		}
		oldest = id
		switch n := a.byID[id]; {
		case i > 0 && id == t.entries[i-1]:
		case slices.Contains(seen[max(len(seen)-2, 0):], id):
			returns++
		case n == nil || !n.edge || head.at.km(n.at) <= behind:
			return 0
		default:
			seen, behind = append(seen, id), head.at.km(n.at)
		}
	}
	if returns > 2*(len(seen)-1) || oldest != seen[len(seen)-1] {
		return 0
	}
	return len(seen)
}
