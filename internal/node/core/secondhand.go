package core

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// Owners catch up a node that is back. If one of them is out by then, that node lags in all its groups just when they need it, as a voter
// or as the candidate. So a follower sends it the state at second hand. To the protocol that is an update of the owner's which took
// a longer way. docs/internals/protocol.md has the rules, and journal/decisions/outages/second-hand.md the figures.
const (
	ownersCatchUpIn = 10 * time.Second // after a return
	searchedAtOnce  = 32               // replicas
	// A bid brings a voter what it lacks, so only the candidate is in a hurry. A check of any other counts as this many.
	costOfAnotherVoter = 8
)

type secondHand struct {
	table     *Table
	absences  []absentNode
	searches  []*lagSearch
	unsettled map[state.Group]bool // includes all that the guard's EarlyPromises would give. It is nil between searches
}

// A lagSearch is for the groups of owners that are out which may have been written while another node was, the latest first.
type lagSearch struct {
	absentNode
	next   *Replica // nil at the end
	ration ration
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
		if a.until != 0 && (!up || a.node == node) && t.Health.Timely(a.node) { // no call waits for a node that is far
			s.begin(a)
		}
	}
	if len(s.searches) > 0 {
		s.unsettled = t.Guard.EarlyPromises()
	}
	s.tick(t.Part(ReturnsPerTick))
}

// begin starts a node's search, or starts it again.
func (s *secondHand) begin(a absentNode) {
	residents := &s.table.resident
	i := slices.IndexFunc(s.searches, func(search *lagSearch) bool { return search.node == a.node })
	if i < 0 {
		i, s.searches = len(s.searches), append(s.searches, new(lagSearch))
		residents.cursors = append(residents.cursors, &s.searches[i].next)
	}
	s.searches[i].absentNode, s.searches[i].next = a, residents.last
}

func (s *secondHand) noteEarlyPromise(group state.Group) {
	if s.unsettled != nil {
		s.unsettled[group] = true
	}
}

func (s *secondHand) tick(amount int) {
	if !slices.ContainsFunc(s.searches, func(search *lagSearch) bool { return search.next != nil }) {
		s.searches, s.unsettled, s.table.resident.cursors = nil, nil, nil
	}
	for _, search := range s.searches {
		search.ration.give(s.table.Agenda, amount, func() (int, bool) {
			cost := s.checkNext(search)
			return cost, search.next != nil
		})
	}
}

// checkNext asks the node about the search's next group, if one is near.
func (s *secondHand) checkNext(search *lagSearch) (cost int) {
	t := s.table
	for range searchedAtOnce {
		r := search.next
		if r == nil || r.used+lazyAllowance < search.from {
			search.next = nil
			break
		}
		search.next = r.before
		if voter := s.laggard(r, search.node); voter.Node != 0 {
			t.Links.Send(voter.Node, &lagCheck{address: address{r.Group, voter, r.Header.Position.Ballot}, Position: r.Header.Position})
			if cost = 1 + int(min(r.Header.SnapshotBytes(), maxBidBytes)/(4*returnBytes)); t.Successor(&r.Header.Config, 0) != voter.Node {
				cost *= costOfAnotherVoter
			}
			break
		}
	}
	return cost
}

// laggard gives a node's voter if this one is to catch it up, or the zero VoterID.
func (s *secondHand) laggard(r *Replica, node member.ID) state.VoterID {
	if s.table.Health.Up(r.Leader().Owner) || r.Group.System() || s.unsettled[r.Group] && !mutant.On("a bid is passed on before its promises are durable") ||
		s.sender(r, node) != r.ID || !r.mayBid() {
		return state.VoterID{}
	}
	return r.liveVoter(node)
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

// holder gives this node's voter if it is still at the position that was checked.
func (s *secondHand) holder(m *lagCheck) *Replica {
	if r := s.table.resident.get(m.Group); r != nil && r.Header.Position == m.Position && r.Header.Config.Has(m.Voter) && r.mayBid() {
		return r
	}
	return nil
}

func (s *secondHand) onLagCheck(from frames.Sender, m *lagCheck) {
	t := s.table
	if m.Held != nil {
		t.AddChore("", func() bool {
			s.send(m)
			return false
		})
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
