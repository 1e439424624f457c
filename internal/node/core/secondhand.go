package core

import (
	"cmp"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// Owners catch up a node that is back. If one of them is out by then, that node lags in all its groups just when they need it, as a voter
// or as the candidate. So a follower sends it the state at second hand. To the protocol that is an update of the owner's which took
// a longer way. docs/internals/protocol.md has the rules, and journal/decisions/outages/second-hand.md the figures.
const (
	ownersCatchUpIn = 10 * time.Second // after a return, at most
	ownersHearIn    = time.Second      // of it
	searchedAtOnce  = 32               // replicas
	// A bid brings a voter what it lacks, so only the candidate is in a hurry. A check of any other counts as this many.
	costOfAnotherVoter = 8
)

type secondHand struct {
	table     *Table
	outages   []*outage
	unsettled map[state.Group]bool // includes all that the guard's EarlyPromises would give. It is nil between searches
	ration    ration
}

// An outage of a node is kept until the owners have had the time to make up for it. Its search is for the groups
// of owners that are out which were used meanwhile, the latest first. That is begun once for each such owner, however they flap.
type outage struct {
	node        member.ID
	from, until time.Duration // until is zero while it lasts
	searchedFor []member.ID
	next        *Replica // nil unless it is being searched
}

// madeUpFor goes by the outage's length. Most verdicts on noisy hosts are brief, and each search walks all that has been used since.
func (a *outage) madeUpFor(now time.Duration) bool {
	return a.until != 0 && now-a.until > min(ownersHearIn+2*(a.until-a.from), ownersCatchUpIn)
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
	s.outages = slices.DeleteFunc(s.outages, func(a *outage) bool { return a.madeUpFor(now) && a.next == nil })
	if i := slices.IndexFunc(s.outages, func(a *outage) bool { return a.node == node && a.until == 0 }); i >= 0 && up {
		s.outages[i].until = now
	} else if i < 0 && !up {
		s.outages = append(s.outages, &outage{node: node, from: now})
	}
	t.resident.cursors = t.resident.cursors[:0]
	for _, a := range s.outages {
		if s.begin(a); a.next != nil {
			t.resident.cursors = append(t.resident.cursors, &a.next)
		}
	}
	if len(t.resident.cursors) > 0 {
		s.unsettled = t.Guard.EarlyPromises()
	}
	s.tick(t.Part(ReturnsPerTick))
}

// begin starts an outage's search if an owner is out that it hasn't been made for, and ends one whose node is out again.
func (s *secondHand) begin(a *outage) {
	t := s.table
	if a.until == 0 || !t.Health.Up(a.node) || !t.Health.Timely(a.node) { // no call waits for a node that is far
		a.next = nil
		return
	}
	for _, out := range s.outages {
		if out.until == 0 && !a.madeUpFor(t.Now()) && !slices.Contains(a.searchedFor, out.node) {
			a.searchedFor, a.next = append(a.searchedFor, out.node), t.resident.last
		}
	}
}

func (s *secondHand) noteEarlyPromise(group state.Group) {
	if s.unsettled != nil {
		s.unsettled[group] = true
	}
}

// searching gives the latest outage that is being searched, or nil.
func (s *secondHand) searching() *outage {
	for _, a := range slices.Backward(s.outages) {
		if a.next != nil {
			return a
		}
	}
	return nil
}

func (s *secondHand) tick(amount int) {
	if s.searching() == nil {
		s.unsettled, s.table.resident.cursors = nil, nil
		return
	}
	s.ration.give(s.table.Agenda, amount, func() (cost int, more bool) {
		if a := s.searching(); a != nil {
			return s.checkNext(a), true
		}
		return 0, false
	})
}

// checkNext asks the node about the search's next group, if one is near.
func (s *secondHand) checkNext(a *outage) (cost int) {
	t := s.table
	for range searchedAtOnce {
		r := a.next
		if r == nil || r.used+lazyAllowance < a.from {
			a.next = nil
			break
		}
		if a.next = r.before; r.used > a.until+ownersHearIn { // its owner has since sent the node an update
			continue
		}
		if voter := s.laggard(r, a.node); voter.Node != 0 {
			t.Links.Send(voter.Node, &lagCheck{address: address{r.Group, voter, r.Header.Position.Ballot}, Position: r.Header.Position})
			if cost = 1 + int(min(r.Header.SnapshotBytes(), maxBidBytes)/(4*returnBytes)); t.Successor(&r.Header.Config, 0) != voter.Node {
				cost *= costOfAnotherVoter
			}
			break
		}
	}
	return cmp.Or(cost, costOfAnotherVoter) // or a standby, which finds nothing, would search as fast as it can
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
	} else if r := t.unused(m.Group); r != nil && r.ID == m.Voter && r.Header.Position.Less(m.Position) && !m.Ballot.Less(r.Promised) {
		m.Held = new(r.Header.Base)
		t.Links.Send(from.ID, m)
	}
}

// unused is Get, but leaves a resident replica where it is in the order of use, or each check would bring it into this node's own searches.
func (t *Table) unused(group state.Group) *Replica {
	if r := t.resident.get(group); r != nil {
		return r
	}
	return t.Get(group)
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
