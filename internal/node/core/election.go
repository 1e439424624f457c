package core

import (
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/paxos"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
)

const campaignTimeout = time.Second

// campaign is a seat's attempt to own its group.
//
// A seat promises only to a candidate that holds at least its own stamp, so a winner never has a state to fetch,
// and one that is behind passes the work to a seat that is ahead. Unless it bids (bid.go), the candidate itself
// promises last, so that a seat that is cut off leaves no trace.
type campaign struct {
	ballot          state.Ballot
	cause           Cause
	answers         []report
	began, lastSent time.Duration
	canvassed       bool // every voter has been asked
	bid             *bid // may be nil
}

// deferTo has a limit, since false alarms make a node patient for seconds, and two seats may each be deferring to the other.
func (r *Replica) deferTo(node member.ID) {
	wait := 6 * r.table.Health.Patience(node)
	if !mutant.On("seat defers without a limit") {
		wait = min(wait, quorumTimeout)
	}
	r.hearsay().deferral = deferral{node, r.table.Now() + wait}
}

func (c *campaign) answer(seat state.SeatID) (*report, bool) {
	i := slices.IndexFunc(c.answers, func(a report) bool { return a.Seat == seat })
	if i < 0 {
		return nil, false
	}
	return &c.answers[i], true
}

// Campaign starts a takeover, and reports whether one is under way. It does nothing if it could not succeed.
func (r *Replica) Campaign(cause Cause) bool {
	if r.stand(cause) {
		r.canvass()
		r.tally()
		return true
	}
	r.standAside()
	return r.Changing() || r.beingChecked()
}

func (r *Replica) stand(cause Cause) bool {
	t := r.table
	if r.Changing() || r.Owns() || !r.Header.Exists() || !r.QuorumInReach() ||
		r.heard != nil && r.Header.Config.Number < r.heard.leftOutOf || t.Now() < r.deferred().until && t.Health.Up(r.deferred().to) ||
		!r.mayVote() {
		return false
	}
	// A seat that is fenced off can't win, but the answers may show it whom to pass the group to.
	if _, known := r.fence(witnesses(&r.Header)); !known {
		return false
	}
	ballot := state.Ballot{Round: max(r.Leader().Round, 1) + 1, Run: t.Run, Owner: t.Self}
	r.campaign = &campaign{ballot: ballot, cause: cause, began: t.Now()}
	r.atNextTick()
	return true
}

// canvass asks every voter that has yet to answer.
func (r *Replica) canvass() {
	c := r.campaign
	c.lastSent, c.canvassed = r.table.Now(), true
	for _, seat := range r.liveOthers(r.Header.Config.Voters()) {
		if _, answered := c.answer(seat); !answered {
			r.table.Links.Send(seat.Node, r.prepare(seat, c.ballot))
		}
	}
}

func (r *Replica) prepare(seat state.SeatID, ballot state.Ballot) *prepare {
	named := witnesses(&r.Header)
	if mutant.On("bid hides the dropped voters") {
		named = &r.Header.Config
	}
	return &prepare{address: address{r.Group, seat, ballot}, Stamp: r.Header.Stamp, Config: *named, Born: r.Header.Born}
}

func (t *Table) onPrepare(from frames.Sender, p *prepare) {
	// A seat answers even a candidate that isn't in its config, which may be the older of the two.
	r := t.seat(p.Group, p.Seat)
	if r == nil {
		t.Links.Send(from.ID, &promise{report: report{address: p.address, Verdict: unknown}})
		return
	}
	sure := r.vouched() && r.vouchedFor(&p.Config, p.Born)
	may := sure || r.mayBeWary(&p.Config, p.Born)
	first, known := r.fence(&p.Config)
	if known && p.Config.Number < first {
		t.Links.Send(from.ID, &promise{report: report{address: p.address, Verdict: unknown}})
		return
	}
	if !may || !known || mutant.On("ignore a candidate outside the config") && !slices.Contains(state.Nodes(r.Header.Config.Voters()), from.ID) {
		return
	}
	voter := r.elector()
	v := voter.Prepare(p.Ballot, p.Stamp)
	switch v {
	case unsure:
		r.questionFloors(from.ID)
		r.disclaim(p)
	case holds:
		if r.campaign != nil && r.campaign.ballot.Less(p.Ballot) {
			r.deferTo(from.ID)
		}
		if r.promise(voter.Promised); p.First != nil && sure {
			r.holdBid(from, p)
			return
		}
	}
	reply := &promise{report: r.report(p.address, v)}
	reply.Wary = !sure
	t.Await(mutant.Zero("promise before sync", r.dirty), func() { t.Links.Send(from.ID, reply) })
}

func (t *Table) onPromise(from frames.Sender, p *promise) {
	if p.Seat.Node != from.ID {
		return
	}
	if p.Durable != 0 {
		t.onEarlyPromise(from, p)
		return
	}
	r := t.resident.get(p.Group)
	if r == nil {
		return
	}
	if r.campaign == nil || r.campaign.ballot != p.Ballot {
		r.onLatePromise(p)
		return
	}
	if _, answered := r.campaign.answer(p.Seat); !answered {
		t.Guard.Witness(from)
		r.reviseFloors(&p.report)
		r.campaign.answers = append(r.campaign.answers, p.report)
		// A bid that is behind is better made by the seat that is ahead than won with a far seat's promise.
		if p.Verdict == mismatch && !r.campaign.canvassed {
			r.lose()
			return
		}
		if !r.campaign.canvassed {
			r.canvass()
		}
		r.tally()
	}
}

// onLatePromise makes up for a bid that was lost before it knew that it had disturbed the owner: refusals need no sync, so they come first.
// The other seats now wait for this one, which must pass the group on.
func (r *Replica) onLatePromise(p *promise) {
	if p.Verdict != holds || r.Changing() || r.Owns() || !r.Leader().Less(p.Ballot) || mutant.On("late promise is ignored") {
		return
	}
	if ahead := r.liveSeat(r.deferred().to); ahead.Node != 0 && ahead != r.ID {
		r.passTo(ahead, p.Ballot)
	}
}

func (r *Replica) tally() {
	switch r.outcome() {
	case paxos.Won:
		r.win()
	case paxos.Lost:
		r.lose()
	}
}

func (r *Replica) win() {
	t, c := r.table, r.campaign
	// A learner mustn't count votes (witnesses.go). It still bids, as the target of a lost handoff may, and has a voter win in its place.
	if !r.Header.Config.Has(r.ID) && !mutant.On("learner takes over") {
		willing := slices.DeleteFunc(c.answers, func(a report) bool { return a.Verdict != holds })
		r.passTo(willing[t.Rand.IntN(len(willing))].Seat, c.ballot)
		r.endCampaign()
		return
	}
	if !r.mayJoin(witnesses(&r.Header)) {
		r.lose()
		t.Listener.Doubt(r)
		return
	}
	r.assert(winnerIsAhead, r.Header.Config.Quorum(func(seat state.SeatID) bool {
		a, answered := c.answer(seat)
		return seat == r.ID || answered && !r.Header.Stamp.Less(a.Stamp)
	}))
	if c.bid != nil {
		r.winBid(false)
		return
	}
	r.campaign = nil
	t.countTakeover(c.cause)
	r.takeLead(c.ballot, r.inherited(), nil)
	r.linkAnswers(c)
}

// linkAnswers has a winner's updates start from what each voter said that it holds.
func (r *Replica) linkAnswers(c *campaign) {
	for _, a := range c.answers {
		if k := r.lead.link(a.Seat); k != noLink && a.Verdict != unknown {
			k.base, k.heldBase = a.Base, a.Base
		}
	}
}

// inherited is the header with which the seat begins to lead.
func (r *Replica) inherited() state.Header {
	t, header := r.table, r.Header
	if last := header.Stamp.Ballot.Owner; last != t.Self && last != 0 {
		header.Moves++
		header.TakenFrom, header.TakenAt = last, t.Health.Time().UnixMilli()
	}
	return header
}

// lose ends a campaign, and leaves the replica pointing at whoever has the better chance.
func (r *Replica) lose() {
	t, c := r.table, r.campaign
	var ahead *report
	disturbed, doubt, again := c.bid != nil, false, t.Now() < r.deferred().until+5*campaignTimeout
	for i := range c.answers {
		a := &c.answers[i]
		disturbed, doubt = disturbed || a.Verdict == holds, doubt || a.Verdict == unknown || a.Verdict == mismatch
		// The nearest seat that is ahead is asked first. It may reach no quorum, so after that any has a chance, and the last one asked the least.
		if a.Verdict == mismatch && (ahead == nil || ahead.Seat.Node == r.deferred().to || again && a.Seat.Node != r.deferred().to && t.Rand.IntN(2) == 0) {
			ahead = a
		}
		if a.Verdict != holds {
			r.Hear(a.Promised)
		}
	}
	leaderless := func(b state.Ballot) bool { return b.Owner == t.Self || !t.Health.Up(b.Owner) || r.RetiredOn(b.Owner) }
	// The owner that a seat ahead knows of may be fine, unless this campaign has taken promises from it, or this seat has promised higher.
	disturbed = disturbed || ahead != nil && ahead.Promised.Less(r.Promised) && !mutant.On("seat waits for a ballot below its own")
	if ahead != nil && !c.canvassed {
		r.pointTo(ahead.Seat, c.ballot) // which bids with the call that follows
	} else if ahead != nil && (disturbed || leaderless(ahead.Promised) || leaderless(r.Leader()) || ahead.Promised == r.Promised) {
		r.passTo(ahead.Seat, c.ballot)
	} else if ahead != nil {
		r.deferTo(ahead.Seat.Node)
	}
	// One that needed no other node to lose must not begin again at once, or the turn would never end.
	if now := t.Now(); now == c.began && now >= r.deferred().until {
		r.hearsay().deferral = deferral{t.Self, now + turn.Tick}
	}
	r.endCampaign()
	if doubt {
		t.Listener.Doubt(r)
	}
}

// RetiredOn reports whether a node has voted in the group only with disks that are now retired. It may be up, but can't be the owner.
func (r *Replica) RetiredOn(node member.ID) bool {
	retired := false
	for _, seat := range r.Header.Config.Voters() {
		if seat.Node == node {
			if retired = r.table.Retired(seat); !retired {
				return false
			}
		}
	}
	return retired
}

// passTo asks another seat to take over above a ballot, and sends calls there meanwhile.
func (r *Replica) passTo(seat state.SeatID, above state.Ballot) {
	r.pointTo(seat, above)
	r.table.Links.Send(seat.Node, &nudge{address{r.Group, seat, r.Leader()}})
}

func (r *Replica) pointTo(seat state.SeatID, above state.Ballot) {
	r.Hear(above)
	r.deferTo(seat.Node)
	hint := r.Leader()
	hint.Hop, hint.Owner = hint.Hop+1, seat.Node
	r.Hear(hint)
}

// passToAny draws the seat, since any one may reach no quorum.
func (r *Replica) passToAny(seats []state.SeatID) {
	if others := r.liveOthers(seats); len(others) > 0 {
		r.passTo(others[r.table.Rand.IntN(len(others))], r.Leader())
	}
}

func (r *Replica) liveOthers(seats []state.SeatID) []state.SeatID {
	return slices.DeleteFunc(slices.Clone(seats), func(seat state.SeatID) bool { return seat == r.ID || !r.table.Live(seat) })
}

// liveSeat gives a node's voting seat if that may answer, or the zero SeatID.
func (r *Replica) liveSeat(node member.ID) state.SeatID {
	for _, seat := range r.Header.Config.Voters() {
		if seat.Node == node && r.table.Live(seat) {
			return seat
		}
	}
	return state.SeatID{}
}

// GiveWay has a seat that can't win, because the directory holds a later config than its own, ask a seat of that config to stand.
func (r *Replica) GiveWay(directory state.Config) {
	// A joint config can end either way, under one number, and the directory has the end that committed.
	own := &r.Header.Config
	astray := directory.Number == own.Number && !sameSeats(directory.Seats, own.Seats)
	if r.Owns() || directory.Number <= own.Number && !astray {
		return
	}
	// No owner brings such a seat up to date, so it would bid for ever, and each bid can depose one through a seat that lags.
	if !directory.Has(r.ID) {
		r.hearsay().leftOutOf = directory.Number
	}
	r.passToAny(directory.Seats)
}

// Yield offers the group to a seat that may reach a quorum where its owner can't.
func (r *Replica) Yield() {
	if others := r.liveOthers(r.Header.Config.Voters()); len(others) > 0 {
		r.table.Links.Send(others[0].Node, &nudge{address{r.Group, others[0], r.Promised}})
	}
}

func (t *Table) onNudge(_ frames.Sender, n *nudge) {
	r := t.Get(n.Group)
	if r == nil || r.ID != n.Seat || n.Ballot.Less(r.Promised) {
		return
	}
	r.Hear(n.Ballot)
	if r.Owns() {
		r.Refresh()
	}
	r.Campaign(Asked)
}

func (r *Replica) endCampaign() {
	if b := r.campaign.bid; b != nil {
		r.failAll(b.waiters)
	}
	r.campaign = nil
	r.roleChanged()
}

func (r *Replica) tickCampaign() {
	t, c := r.table, r.campaign
	var farthest time.Duration
	for _, seat := range r.Header.Config.Voters() {
		if _, answered := c.answer(seat); !answered && t.Live(seat) {
			farthest = max(farthest, t.Health.Patience(seat.Node))
		}
	}
	if t.Now()-c.began > campaignTimeout+farthest {
		r.lose()
		return
	}
	if t.Now()-c.lastSent > farthest {
		for _, seat := range r.Header.Config.Voters() {
			t.Health.Probe(seat.Node)
		}
		r.canvass()
	}
	r.tally()
}

// Successor is the node that should take over: that of the first live seat, leaving out one that is known to have failed.
func (t *Table) Successor(config *state.Config, failed member.ID) member.ID {
	for _, seat := range config.Voters() {
		if seat.Node != failed && t.Live(seat) {
			return seat.Node
		}
	}
	return 0
}
