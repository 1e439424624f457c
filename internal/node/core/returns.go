package core

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
)

// A node that is back may be needed for every commit at once, as when another goes out. A call's update or bid brings what that node
// lacks of its own group, so no call waits for the others. Those are sent at a pace that leaves both nodes to their calls, first the
// ones that the node may soon have to lead. See journal/decisions/outages/pace-of-a-return.md.
const (
	// ReturnsPerTick is that pace, in small groups that the node had owned.
	ReturnsPerTick = 128
	returnBytes    = 4 << 10 // count as one more
	// returnsAfter lets the groups that are busy go first, with their calls.
	returnsAfter = 200 * time.Millisecond
	// startsAfter lets a node that has restarted hear of the groups that others have taken over, before it holds elections for them.
	startsAfter = 5 * time.Second
	// A pass over a node's debts is followed by another, after a rest that doubles. That node may be unable to vote for long.
	leastRest, mostRest = time.Second, 5 * time.Minute
	// A debt of a birth keeps its node under strength until a pass finds that it has lapsed.
	mostRestOfBirths = 4 * time.Second
	debtsReadAtOnce  = 128
)

type returns struct {
	table     *Table
	creditors []*creditor
	// Swamped nodes have a pace of their own.
	ration, trickle ration
}

// A creditor is a disk to which this lane may have debts, either of births or of the other ranks.
type creditor struct {
	disk     state.VoterID
	births   bool
	queue    []debt
	cursor   []byte // nil between passes
	at, rest time.Duration
}

// A ration has a chore do so much work a tick. What an item takes beyond that is taken from the next ticks.
type ration struct {
	left    int
	working bool
}

// give starts the chore, unless it is under way. Next gives an item's cost, and whether there may be more.
func (r *ration) give(a *turn.Agenda, amount int, next func() (cost int, more bool)) {
	if r.left = min(r.left, 0) + amount; r.working || r.left <= 0 {
		return
	}
	r.working = true
	a.AddChore("", func() bool {
		cost, more := next()
		r.left -= cost
		r.working = more && r.left > 0
		return r.working
	})
}

// OnVerdict hears that a node is out of reach, or back.
func (t *Table) OnVerdict(node member.ID, up bool) {
	if t.secondHand.onVerdict(node, up); up {
		t.hedges.lagging[node], t.hedges.slow[node] = t.Now()+laggingFor, t.Now()+laggingFor
	}
}

// CatchUp sends this tick's share of what nodes that are back have missed.
func (t *Table) CatchUp(amount int) {
	t.returns.tick(amount)
	t.secondHand.tick(amount)
	t.tickBackstops()
}

// Owes reports whether some replica on a node may have been left behind.
func (t *Table) Owes(node member.ID) bool {
	return slices.ContainsFunc(t.returns.creditors, func(c *creditor) bool { return c.disk.Node == node })
}

// OwesBirths reports whether a node that is up may lack a replica of a group that was born without it.
func (t *Table) OwesBirths() bool {
	return slices.ContainsFunc(t.returns.creditors, func(c *creditor) bool { return c.births && t.Live(c.disk) })
}

func (s *returns) open(t *Table) {
	s.table = t
	for from := keyspace.Debt.Start(); from != nil; {
		next := from
		from = nil
		t.debts(next, keyspace.Debt.End(), func(d debt) bool {
			c := s.creditorOf(d)
			c.at = t.Now() + startsAfter
			_, from = c.keys()
			return false
		})
	}
}

func (s *returns) creditorOf(d debt) *creditor {
	births := d.rank == birthRank
	i := slices.IndexFunc(s.creditors, func(c *creditor) bool { return c.disk == d.disk && c.births == births })
	if i < 0 {
		i, s.creditors = len(s.creditors), append(s.creditors, &creditor{disk: d.disk, births: births})
	}
	return s.creditors[i]
}

// keys gives the bounds of its debts.
func (c *creditor) keys() (from, to []byte) {
	first, past := debt{disk: c.disk, rank: firstRank}, debt{disk: c.disk, rank: lastRank + 1}
	if c.births {
		first.rank, past.rank = birthRank, firstRank
	}
	return first.key(), past.key()
}

func (s *returns) owe(d debt) {
	if c := s.creditorOf(d); s.swamped(c) || !s.table.Health.Up(d.disk.Node) {
		c.at, c.rest = min(c.at, s.table.Now()+leastRest), 0
	}
}

func (s *returns) swamped(c *creditor) bool { return s.table.Links.Strain(c.disk.Node) >= swampedFrom }

// tick goes by who is up now, and by no verdict: a node that was cut off itself has reached none.
func (s *returns) tick(amount int) {
	t := s.table
	for _, c := range s.creditors {
		if !t.Health.Up(c.disk.Node) && !t.Retired(c.disk) {
			*c = creditor{disk: c.disk, births: c.births, at: t.Now() + returnsAfter}
		}
	}
	if s.next(false) != nil {
		s.ration.give(t.Agenda, amount, func() (int, bool) { return s.payNext(false) })
	}
	if s.next(true) != nil {
		s.trickle.give(t.Agenda, trickle, func() (int, bool) { return s.payNext(true) })
	}
}

// next gives the creditor that is due and has the debt of the lowest rank, or nil.
func (s *returns) next(swamped bool) (first *creditor) {
	for _, c := range s.creditors {
		if s.table.Now() >= c.at && s.swamped(c) == swamped && (first == nil || c.rank() < first.rank()) {
			first = c
		}
	}
	return first
}

// rank is zero if its debts have yet to be read.
func (c *creditor) rank() uint8 {
	if len(c.queue) == 0 {
		return 0
	}
	return c.queue[0].rank
}

func (s *returns) payNext(swamped bool) (cost int, more bool) {
	c := s.next(swamped)
	switch {
	case c == nil:
		return 0, false
	case len(c.queue) == 0:
		s.read(c)
		return 0, true
	}
	d := turn.Shift(&c.queue)
	if swamped {
		return s.table.Lanes * s.table.pay(d), true
	}
	return costByRank[d.rank] * s.table.pay(d), true
}

// read gets a creditor's next debts, or ends its pass. One that has none is forgotten.
func (s *returns) read(c *creditor) {
	t, begins := s.table, c.cursor == nil
	from, to := c.keys()
	if !begins {
		from = c.cursor
	}
	t.debts(from, to, func(d debt) bool {
		c.queue = append(c.queue, d)
		return len(c.queue) < debtsReadAtOnce
	})
	switch {
	case len(c.queue) > 0:
		c.cursor = append(c.queue[len(c.queue)-1].key(), 0)
	case begins:
		s.creditors = slices.DeleteFunc(s.creditors, func(other *creditor) bool { return other == c })
	default:
		if c.rest = min(max(2*c.rest, leastRest), mostRest); c.births {
			c.rest = min(c.rest, mostRestOfBirths)
		}
		c.cursor, c.at = nil, t.Now()+c.rest
	}
}
