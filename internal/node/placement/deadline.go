package placement

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
)

// lateMargin is how far inside its allowance a call counts as about to be late.
const lateMargin = 2.5 // ms

// SetConditions tells the planner what the radio takes, how often an edge is out, and whether groups may have backstops.
func (p *Planner) SetConditions(c call.Conditions, backstops bool) {
	if c != p.conditions || backstops != p.backstops {
		p.conditions, p.backstops = c, backstops
		p.fits++
	}
}

// allowance is the time that a call has, in milliseconds.
func (s *search) allowance() float64 {
	return float64(s.conditions.Allowance(s.deadline)) / float64(time.Millisecond)
}

// late is the delay beyond which a call is about to be late.
func (s *search) late() float64 { return s.allowance() - lateMargin }

// lateForIdle is the delay from which a lone caller's group moves for a call that may never come. A move is the work of some fifteen calls,
// which on noisy hosts makes more of others late than it saves. A traveller asks for one every few cells, but a player who turns up only once.
func (s *search) lateForIdle(t *Tally) float64 {
	if last := s.atlas().byID[t.before]; last == nil || s.roundTrip(last, s.demand.list[0].entry) > milliseconds(Leap) {
		return s.late()
	}
	return s.late() + s.noise*s.allowance()
}

// Far reports whether a write from this node is about to be late at a group that another node owns.
func (p *Planner) Far(owner member.ID, voters []member.ID, deadline time.Duration) bool {
	a := p.atlas()
	if a.self == nil || a.byID[owner] == nil || owner == p.selfID {
		return false
	}
	l := layoutOf(a.byID[owner])
	for _, id := range voters {
		if n := a.byID[id]; n != nil && l.size < maxVoters && !l.has(n) {
			l.add(n)
		}
	}
	s := search{Planner: p, deadline: deadline}
	return p.delayFrom(a.self, &l) > s.late()
}
