package core

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// Owners catch up a node that is back. If one of them is out by then, that node lags in all its groups just when they need it, as a voter
// or as the candidate. So a follower sends it the state at second hand. To the protocol that is an update of the owner's which took
// a longer way. docs/protocol.md has the rules, and journal/decisions/outages/second-hand.md the figures.
const (
	lagChecksPerTick = 512
	lagCheckBytes    = 16 << 10        // of a group's state, which count as one more
	ownersCatchUpIn  = 2 * time.Second // after a return
)

type secondHand struct {
	table     *Table
	absences  []absentNode
	unchecked []lagCheck
	allowance int // of those, until the next tick. While there is any, a chore is under way
}

// absentNode is out, or has just come back.
type absentNode struct {
	node        member.ID
	from, until time.Duration
}

// lagCheck asks a voter whether it is behind a position. One that is sends it back, with its own base.
type lagCheck struct {
	address
	Position state.Position
	Held     *state.Position
}

func (*lagCheck) Kind() wire.Kind { return wire.LagCheck }
func (m *lagCheck) Code(c *wire.Coder) {
	m.address.Code(c)
	m.Position.Code(c)
	wire.Optional(c, &m.Held)
}

// OnVerdict hears that a node is out of reach, or back.
func (t *Table) OnVerdict(node member.ID, up bool) { t.secondHand.onVerdict(node, up) }

func (s *secondHand) onVerdict(node member.ID, up bool) {
	t, now := s.table, s.table.Now()
	s.absences = slices.DeleteFunc(s.absences, func(a absentNode) bool { return a.until != 0 && now-a.until > ownersCatchUpIn })
	i := slices.IndexFunc(s.absences, func(a absentNode) bool { return a.node == node })
	switch {
	case i >= 0 && up:
		s.absences[i].until = now
	case i >= 0:
		s.absences[i].until = 0
	case !up:
		s.absences = append(s.absences, absentNode{node, now, 0})
	}
	if t.Links.Version() < version.Fourth || !slices.ContainsFunc(s.absences, func(a absentNode) bool { return a.until == 0 }) {
		return
	}
	for _, a := range s.absences {
		if a.until != 0 && up && a.node == node {
			s.list(a, func(owner member.ID) bool { return !t.Health.Up(owner) })
		} else if a.until != 0 && !up {
			s.list(a, func(owner member.ID) bool { return owner == node })
		}
	}
	s.tick()
}

// list queues the groups of some owners that may have been written while a node was out, the latest first.
func (s *secondHand) list(a absentNode, isOut func(owner member.ID) bool) {
	t := s.table
	if !t.Health.Timely(a.node) { // no call waits for it
		return
	}
	unsettled := t.Guard.EarlyPromises()
	for r := t.resident.last; r != nil && r.used+lazyAllowance >= a.from; r = r.before {
		if !isOut(r.Leader().Owner) || r.Group.System() || unsettled[r.Group] && !mutant.On("a bid is passed on before its promises are durable") {
			continue
		}
		if voter := r.liveVoter(a.node); voter.Node != 0 && s.sender(r, a.node) == r.ID && r.mayBid() {
			s.unchecked = append(s.unchecked, lagCheck{address: address{r.Group, voter, r.Header.Position.Ballot}, Position: r.Header.Position})
		}
	}
}

// sender is the last edge in the order of succession, since the first has the outage's calls. With two voters out, every commit has needed it.
func (s *secondHand) sender(r *Replica, to member.ID) (sender state.VoterID) {
	for _, voter := range r.Header.Config.Voters {
		if voter.Node != to && s.table.Live(voter) && (sender.Node == 0 || !s.table.Links.IsRegional(voter.Node)) {
			sender = voter
		}
	}
	return sender
}

func (s *secondHand) tick() {
	if len(s.unchecked) == 0 {
		return
	}
	if s.allowance <= 0 {
		s.table.AddChore("", s.checkNext)
	}
	s.allowance = s.table.Part(lagChecksPerTick)
}

func (s *secondHand) checkNext() (more bool) {
	m := turn.Shift(&s.unchecked)
	s.allowance--
	if r := s.holder(&m); r != nil && s.table.Live(m.Voter) {
		s.allowance -= int(min(r.Header.SnapshotBytes(), maxBidBytes) / lagCheckBytes)
		s.table.Links.Send(m.Voter.Node, &m)
	}
	if len(s.unchecked) == 0 {
		s.unchecked, s.allowance = nil, 0
	}
	return s.allowance > 0
}

// holder gives this node's voter if it is still at the position that was listed.
func (s *secondHand) holder(m *lagCheck) *Replica {
	if r := s.table.resident.get(m.Group); r != nil && r.Header.Position == m.Position && r.Header.Config.Has(m.Voter) && r.mayBid() {
		return r
	}
	return nil
}

func (s *secondHand) onLagCheck(from frames.Sender, m *lagCheck) {
	t := s.table
	if m.Held != nil {
		s.send(m)
	} else if t.Cold(m.Group) {
		return // it has had no call here for long
	} else if r := t.Get(m.Group); r != nil && r.ID == m.Voter && r.Header.Position.Less(m.Position) && !m.Ballot.Less(r.Promised) {
		m.Held = new(r.Header.Base)
		t.Links.Send(from.ID, m)
	}
}

// send waits for the disk, so that the count of syncs which the other voter stores would expose an old copy of it.
func (s *secondHand) send(m *lagCheck) {
	t, r := s.table, s.holder(m)
	if r == nil {
		return
	}
	u := &update{address: address{r.Group, m.Voter, m.Position.Ballot}, Lazy: true, Header: r.Header}
	if r.addPast(u, *m.Held) {
		t.Await(r.dirty, func() { t.Links.Send(m.Voter.Node, u) })
	}
}
