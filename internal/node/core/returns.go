package core

import (
	"slices"
	"time"

	"tagalong/internal/member"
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
	maxSkipped   = 100_000
)

// costByPlace is what a group takes of the pace, by the node's place in its order of succession. The last stands for all others.
var costByPlace = [...]int{1, 2, 4}

type returns struct {
	table   *Table
	skipped map[member.ID]*byPlace // of the nodes that are down
	owed    byPlace
	from    time.Duration
	ration  ration
}

type byPlace [len(costByPlace)][]skippedVoter

type skippedVoter struct {
	group state.Group
	voter state.VoterID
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
		t.returns.onUp(node)
	}
}

// CatchUp sends this tick's share of what nodes that are back have missed.
func (t *Table) CatchUp(amount int) {
	if s := &t.returns; t.Now() >= s.from && s.first() >= 0 {
		s.ration.give(t.Agenda, amount, s.sendNext)
	}
	t.secondHand.tick(amount)
	t.tickArrears()
	t.tickBackstops()
}

// skip notes a voter to bring up to date when its node is back. Any that isn't noted catches up at the group's next call.
func (s *returns) skip(r *Replica, k *link) {
	node := k.voter.Node
	if k.skipped || k.isCopy() || s.table.Health.Up(node) {
		return
	}
	if s.skipped[node] == nil {
		s.skipped[node] = new(byPlace)
	}
	place := slices.Index(r.Header.Config.Voters, k.voter)
	if place < 0 || place >= len(costByPlace) {
		place = len(costByPlace) - 1
	}
	if list := &s.skipped[node][place]; len(*list) < maxSkipped {
		k.skipped, *list = true, append(*list, skippedVoter{r.Group, k.voter})
	}
}

func (s *returns) onUp(node member.ID) {
	if s.skipped[node] == nil {
		return
	}
	for place, list := range s.skipped[node] {
		s.owed[place] = append(s.owed[place], list...)
	}
	delete(s.skipped, node)
	s.from = s.table.Now() + returnsAfter
}

func (s *returns) first() (place int) {
	return slices.IndexFunc(s.owed[:], func(list []skippedVoter) bool { return len(list) > 0 })
}

func (s *returns) sendNext() (cost int, more bool) {
	place := s.first()
	if place < 0 {
		return 0, false
	}
	next := turn.Shift(&s.owed[place])
	if s.table.Links.Strain(next.voter.Node) >= swampedFrom {
		s.table.arrears.voters = append(s.table.arrears.voters, next)
		return 1, true
	}
	return costByPlace[place] * s.table.catchUpSkipped(next), true
}

// catchUpSkipped gives its cost, in small groups.
func (t *Table) catchUpSkipped(next skippedVoter) (cost int) {
	r := t.resident.get(next.group)
	if r == nil || !r.Owns() {
		return 0
	}
	k := r.lead.link(next.voter)
	if !k.skipped { // a call has caught it up
		return 0
	}
	bytes := r.worthSending(k)
	if steps, ok := r.stepsBetween(k.base, r.Header.Base); ok {
		bytes = sizeOf(steps)
	}
	k.skipped, k.itsTurn = false, true // it is noted again if its node has gone out again
	r.Refresh()
	return 1 + bytes/returnBytes
}
