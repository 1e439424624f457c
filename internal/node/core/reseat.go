package core

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// changeTimeout is how long a change of seats may go without progress.
const changeTimeout = 3 * time.Second

// change is a move or a repair: enlist seats, let them catch up, commit a joint config, then the new one, and hand off.
// Calls go on throughout.
type change struct {
	nodes        []member.ID
	seats        []state.SeatID // zero until the node has answered
	under        uint64         // the config number that they were enlisted under
	reason       string
	urgent       bool
	amongVoters  bool   // the seats stay the same
	besideOutage bool   // a voter is out, so the others must first show that they can vote
	since        uint64 // an ask: only answers to later ones count

	snapshot wholeSnapshot

	enlistedAt, progressAt time.Duration
	done                   func(ok bool)
}

// Changes counts the changes of seats under way on this node.
func (t *Table) Changes() int { return t.changes.Total() }

// Reseating reports whether the owner is in the middle of a change of seats.
func (r *Replica) Reseating() bool { return r.lead.change != nil || r.Header.Config.Joint() }

// Reseat moves the group to the given nodes, owner first. Done is told later whether it got as far as the handoff, if there is one.
func (r *Replica) Reseat(nodes []member.ID, reason string, urgent bool, done func(ok bool)) {
	t, config := r.table, &r.Header.Config
	c := &change{nodes: nodes, seats: make([]state.SeatID, len(nodes)), under: config.Number, reason: reason, urgent: urgent, done: done}
	c.amongVoters = len(nodes) == len(config.Seats)
	for i, node := range nodes {
		c.amongVoters = c.amongVoters && r.seatOn(node).Node != 0
		// The next owner is asked even if it has a seat, so that it loads the function first.
		if i > 0 || node == t.Self {
			c.seats[i] = r.seatOn(node)
		}
	}
	c.besideOutage = !c.amongVoters && slices.ContainsFunc(witnesses(&r.Header).Seats, t.absent)
	c.since, c.progressAt = t.ask(), t.Now()
	r.lead.change = c
	t.changes.Add(1)
	r.atNextTick()
	r.enlist()
	r.nudgeChange()
}

func (r *Replica) enlist() {
	c := r.lead.change
	c.enlistedAt = r.table.Now()
	// Until the first seats hold it, a minted name may yet be born elsewhere, and a seat made now would be in that group's way.
	if h := &r.Header; h.Config.Number == 1 && h.Published == 0 && !r.ConfigCommitted() && !mutant.On("unborn group enlists seats") {
		return
	}
	for i, node := range c.nodes {
		if c.seats[i].Node == 0 {
			r.table.Links.Post(node, &enlist{address{r.Group, r.seatOn(node), r.lead.ballot}, c.under, i == 0, !c.urgent}, !c.urgent)
		}
	}
}

// seatOn gives a node's voting seat, or the zero SeatID.
func (r *Replica) seatOn(node member.ID) state.SeatID {
	for _, seat := range r.Header.Config.Voters() {
		if seat.Node == node && !r.Gone(seat) {
			return seat
		}
	}
	return state.SeatID{}
}

func (t *Table) onEnlist(from frames.Sender, e *enlist) {
	// A birth seat must come into being before another takes its place, or its group would lose a voter.
	t.seat(e.Group, e.Seat)
	r := t.Get(e.Group)
	willing, ready := t.Listener.Welcome(e.Group)
	if r == nil && !willing {
		t.Links.Send(from.ID, &enlisted{report{address: e.address, Verdict: unknown}, e.Under})
		return
	}
	if r == nil {
		r = t.create(e.Group, 1+t.Rand.Uint32N(1<<28), e.Under)
		t.noteEnlistment(r)
	}
	// A seat that was removed and has yet to be deleted can serve again. It must then outlive the news of that removal.
	if r.MintedUnder < e.Under && !mutant.On("removed seat is named again as it was") {
		r.MintedUnder = e.Under
		r.save()
	}
	if ready || !e.ToOwn {
		e.Seat = r.ID
		reply := &enlisted{r.report(e.address, holds), e.Under}
		if !e.Lazy {
			t.Hurry(r.dirty)
		}
		t.AwaitLazily(r.dirty, func() { t.Links.Post(from.ID, reply, e.Lazy) })
	}
}

func (t *Table) onEnlisted(from frames.Sender, e *enlisted) {
	r := t.resident.get(e.Group)
	if r == nil || !r.Owns() || r.lead.ballot != e.Ballot || r.lead.change == nil || r.lead.change.under != e.Under {
		return
	}
	l, c := r.lead, r.lead.change
	i := slices.Index(c.nodes, from.ID)
	if i < 0 || c.seats[i].Node != 0 {
		return
	}
	if e.Verdict != holds || l.link(e.Seat).gone {
		r.endChange(l)
		return
	}
	t.Guard.Witness(from)
	c.seats[i], c.progressAt = e.Seat, t.Now()
	if l.link(e.Seat) == noLink {
		r.addLink(e.Seat, e.Base)
	}
	r.nudgeChange()
}

// nudgeChange sends what the change waits for, and takes its next step if it waits for nothing.
func (r *Replica) nudgeChange() {
	r.atEndOfTurn()
	r.table.Later(r.advanceChange)
}

// mustAsk reports whether the change waits to see that a seat has caught up. That takes an answer to a later ask,
// and an idle group makes none. A handoff among voters waits only for the next owner. The change may be nil.
func (c *change) mustAsk(k *link) bool {
	return c != nil && k.asked <= max(c.since, k.rewound) &&
		(k.seat.Node == c.nodes[0] || c.besideOutage || !c.amongVoters && slices.Contains(c.nodes, k.seat.Node))
}

// Settle carries on a change of seats that an earlier owner began.
func (r *Replica) Settle() { r.ReadLazily(Committed, func(bool) { r.advanceChange() }) }

// caughtUp reports whether a seat is following the owner's writes.
func (r *Replica) caughtUp(seat state.SeatID) bool {
	k := r.lead.link(seat)
	following := k.transfer == nil && !k.wary && k.Match > 0 && k.Answered > max(r.lead.change.since, k.rewound)
	return seat == r.ID && r.vouched() || following && r.table.Live(seat)
}

// advanceChange takes the next step of a change of seats, if the last one has committed.
func (r *Replica) advanceChange() {
	hasty := mutant.On("leave an uncommitted joint config") && r.Header.Config.Joint()
	if !r.Owns() || !r.ConfigCommitted() && !hasty {
		return
	}
	l, c, config := r.lead, r.lead.change, r.Header.Config
	switch {
	case config.Joint() && slices.Contains(config.Next, r.ID):
		r.setConfig(config.Next, nil)
		r.advanceHandoff()
	case c == nil && config.Joint() && slices.Contains(config.Seats, r.ID):
		// It has taken over from the owner that began this change, and to finish it could hand the group straight back.
		r.setConfig(config.Seats, nil)
	case c == nil && config.Joint():
		r.leave(config.Next)
	case c == nil && !config.Has(r.ID):
		r.leave(config.Seats)
	case c == nil || slices.ContainsFunc(c.seats, func(seat state.SeatID) bool {
		return seat.Node == 0 || !config.Has(seat) && !r.caughtUp(seat)
	}):
	case config.Joint() || sameSeats(config.Seats, c.seats):
		r.advanceHandoff()
	case c.under != config.Number:
		r.endChange(l)
	case !r.caughtUp(c.seats[0]) || !(&state.Config{Seats: c.seats}).Quorum(r.caughtUp) || c.besideOutage && !config.Quorum(r.caughtUp):
	case c.besideOutage && r.strands(c.seats):
		r.endChange(l)
	default:
		countReason(&r.table.Moved.Voters, c.reason)
		r.setConfig(config.Seats, c.seats)
	}
}

func (t *Table) absent(seat state.SeatID) bool { return !t.Health.Up(seat.Node) && !t.Retired(seat) }

// strands reports whether the next seats could leave a restarted voter unable to vote: they keep the absent one that it excuses,
// but too few of those that attest to the excuse. A joint config can't be taken back, so the group would stop.
func (r *Replica) strands(next []state.SeatID) bool {
	t, config := r.table, &r.Header.Config
	stays := func(seat state.SeatID) bool { return config.Has(seat) && t.Live(seat) }
	excusing := func(seat state.SeatID) bool {
		k := r.lead.link(seat)
		return seat == r.ID && r.excusing() || seat != r.ID && stays(seat) && (k.excusing || !r.caughtUp(seat))
	}
	return slices.ContainsFunc(next, t.absent) && !(&state.Config{Seats: next}).Quorum(stays) &&
		slices.ContainsFunc(config.Seats, excusing) && !mutant.On("move keeps an excused voter")
}

// leave has an owner that isn't among its group's next seats hand off to one that is.
func (r *Replica) leave(seats []state.SeatID) {
	live := slices.DeleteFunc(slices.Clone(seats), func(seat state.SeatID) bool { return r.Gone(seat) || !r.table.Health.Up(seat.Node) })
	if len(live) > 0 {
		// The first in line may reach no quorum, and be why this node took over.
		live = live[r.table.Rand.IntN(len(live)):]
		others := slices.DeleteFunc(state.Nodes(seats), func(node member.ID) bool { return node == live[0].Node })
		r.Reseat(append([]member.ID{live[0].Node}, others...), "its owner gave up its seat", true, func(bool) {})
		for i, node := range r.lead.change.nodes[1:] {
			r.lead.change.seats[i+1] = seats[slices.Index(state.Nodes(seats), node)]
		}
	}
}

func (r *Replica) advanceHandoff() {
	l, c := r.lead, r.lead.change
	if c == nil || !r.Header.Config.Has(c.seats[0]) || !r.caughtUp(c.seats[0]) {
		return
	}
	done := c.done
	c.done = nil
	r.table.Later(func() { done(true) })
	if c.seats[0] != r.ID {
		r.handOff(l.link(c.seats[0]), c)
		return
	}
	if header := r.Header; reorder(&header.Config, c.seats) {
		r.Write(header, nil, nil)
	}
	r.endChange(l)
}

// reorder gives a config another order of succession, if that is all that differs. It is no matter of safety, so it needs no new number.
func reorder(config *state.Config, seats []state.SeatID) (changed bool) {
	if changed = !config.Joint() && sameSeats(config.Seats, seats) && !slices.Equal(config.Seats, seats); changed {
		config.Seats = seats
	}
	return changed
}

func sameSeats(a, b []state.SeatID) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(seat state.SeatID) bool { return !slices.Contains(b, seat) })
}

func (r *Replica) setConfig(seats, next []state.SeatID) {
	if mutant.On("no joint config") && next != nil {
		seats, next = next, nil
	}
	r.assert(oneChange, r.ConfigCommitted())
	header := r.Header
	header.Config = state.Config{Number: header.Config.Number + 1, Seats: seats, Next: next}
	for _, seat := range r.Header.Config.Voters() {
		if !header.Config.Has(seat) && !r.table.Retired(seat) && !slices.Contains(header.FormerNodes(), seat.Node) {
			header.Former = new(append(slices.Clip(header.FormerNodes()), seat.Node))
		}
	}
	r.Write(header, nil, nil)
	r.lead.configSeq = r.Header.Stamp.Seq
	if c := r.lead.change; c != nil {
		c.progressAt = r.table.Now()
	}
	r.relink()
}

// Renumber commits the same seats under the next number. That tells a learner, enlisted in vain under this one, that it may go.
func (r *Replica) Renumber() {
	if !r.Reseating() && r.ConfigCommitted() {
		r.setConfig(r.Header.Config.Seats, nil)
	}
}

func (r *Replica) endChange(l *leadership) {
	c := l.change
	if c == nil {
		return
	}
	l.change = nil
	r.table.changes.Add(-1)
	if c.done != nil {
		r.table.Later(func() { c.done(false) })
	}
	if r.Owns() {
		r.relink()
	}
}

// enlistsInVain reports whether the change waits for a node that is down. An owner far away finds that out only by asking.
func (r *Replica) enlistsInVain() bool {
	c := r.lead.change
	for i, node := range c.nodes {
		if c.seats[i].Node == 0 && !r.table.Health.Up(node) {
			return true
		}
	}
	return false
}

func (r *Replica) tickChange() {
	t, l, c := r.table, r.lead, r.lead.change
	if c == nil {
		return
	}
	for _, seat := range c.seats {
		if k := l.link(seat); k.transfer != nil && k.resends == 0 {
			c.progressAt = t.Now()
		}
	}
	if t.Now()-c.progressAt > changeTimeout || !t.Health.Up(c.nodes[0]) || r.enlistsInVain() {
		r.endChange(l)
		// Either side of a committed joint config is safe to go on with.
		if config := r.Header.Config; config.Joint() && r.ConfigCommitted() && slices.Contains(config.Seats, r.ID) {
			r.setConfig(config.Seats, nil)
		}
		return
	}
	if t.Now()-c.enlistedAt > 2*t.Health.Patience(c.nodes[0])+lazyAllowance {
		for i, node := range c.nodes {
			if c.seats[i].Node == 0 {
				t.Health.Probe(node)
			}
		}
		r.enlist()
		r.nudgeChange()
	}
}
