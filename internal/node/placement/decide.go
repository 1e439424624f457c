package placement

import (
	"slices"
	"time"

	"tagalong/internal/member"
)

// Decide says where a group that this node owns should go, or false if it should stay.
// It records a planned move in the group's tally.
func (p *Planner) Decide(g Group, now time.Duration) (Plan, bool) {
	self := p.atlas().self
	if self == nil {
		return Plan{}, false
	}
	t := g.Tally
	if t == nil {
		t = &Tally{}
	}
	s := search{Planner: p}
	s.begin(g)
	to, reason := p.relieve(g, t, now), ReasonShed
	relieves := to.size > 0
	switch {
	case s.held.size != len(g.Voters) || !s.held.complete() || s.lopsided(&s.held):
		s.expect(t, t.read(g.Level))
		to, reason = s.repair(len(g.Voters)), ReasonRepair
	case relieves, g.System || p.policy == Static || t.isPinned(now) || p.Spent(now):
	case p.Sheds(t, now):
		p.pressure.noteShed()
		s.expect(t, t.read(g.Level))
		to, reason = s.anywhere().layout, ReasonShed
	case p.health.Full(self.id) && (t.entries[0] == self.id || !p.pressure.busy): // a busy node still lets groups go after their callers
	case p.policy == Greedy:
		to, reason = s.chase(t), ReasonChase
	case p.model.measured:
		if to, reason = s.sidestep(t, g.Level, g.Leisure && t.Busy(now)), ReasonOutage; to.size == 0 {
			to, reason = s.follow(t, g.Level, now)
		}
	}
	if to.size == 0 {
		return Plan{}, false
	}
	p.budget.spend(g.Bytes*int64(s.copies(&to)), now)
	if reason != ReasonRepair && reason != ReasonOutage && !relieves {
		t.recordMove(self.id, to.owner().id, t.read(g.Level).lone && reason != ReasonShed, now)
	}
	return Plan{Voters: to.ids(), Reason: reason}, true
}

// relieve replaces the voters that are short of disk, if nodes that are up and have room can take their places.
func (p *Planner) relieve(g Group, t *Tally, now time.Duration) layout {
	if len(g.Short) == 0 || p.health.Full(p.selfID) || p.Spent(now) { // a full owner leaves first
		return layout{}
	}
	s, best := search{Planner: p}, choice{}
	g.Dead, g.Patient = slices.Concat(g.Dead, g.Short), false
	if s.begin(g); !s.held.has(p.atlas().self) {
		return layout{}
	}
	s.expect(t, t.read(g.Level))
	s.offerRefill(&best, len(g.Voters))
	if slices.ContainsFunc(best.nodes(), func(n *node) bool { return !s.held.keeps(n) && (!s.up(n) || p.health.Full(n.id)) }) {
		return layout{}
	}
	return best.layout
}

// repair replaces the voters that the group cannot keep, and no others if that will do.
func (s *search) repair(voters int) layout {
	for _, s.desperate = range [...]bool{false, true} {
		var best choice
		if self := s.atlas().self; !self.active {
			best = s.anywhere()
		} else if s.offerRefill(&best, voters); best.size == 0 {
			s.offerMenu(&best, self)
			// The menu pairs a regional with another, but all of them may share its domain.
			if l := layoutOf(self); best.size == 0 && !s.regionalsOnly && s.fill(&l, 3, s.atlas().partnersOf(self), 1) {
				s.offer(&best, l)
			}
		}
		// A new voter on a node that is down would repair nothing.
		vain := func(n *node) bool { return !s.up(n) && !s.held.keeps(n) }
		if best.size > 0 && !slices.ContainsFunc(best.nodes(), vain) && (best.backstop == nil || !vain(best.backstop)) {
			return best.layout
		}
	}
	return layout{}
}

// chase moves the group to its last caller.
func (s *search) chase(t *Tally) layout {
	entry := s.atlas().byID[t.entries[0]]
	if entry == nil || t.calls&1 == 0 || entry.id == s.selfID || !s.mayOwn(entry) {
		return layout{}
	}
	s.demand = demandAt(entry)
	return s.around(entry).layout
}

// Lopsided reports whether an owner would repair a group because one domain has most of its voters. Any other node stands for the first voter.
func (p *Planner) Lopsided(voters []member.ID, owner member.ID, system bool) bool {
	var l layout
	for _, id := range voters {
		if n := p.atlas().byID[id]; n != nil && l.size < maxVoters {
			if l.add(n); id == owner {
				l.voters[0], l.voters[l.size-1] = n, l.voters[0]
			}
		}
	}
	s := search{Planner: p, regionalsOnly: system || p.policy == Regional}
	return (l.complete() || l.size == maxVoters) && s.lopsided(&l)
}
