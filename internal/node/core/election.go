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

// campaign is a voter's attempt to own its group.
//
// A voter promises only to a candidate that holds at least its own position, so a winner never has a state to fetch,
// and one that is behind passes the work to a voter that is ahead. Unless it bids (bid.go), the candidate itself
// promises last, so that a voter that is cut off leaves no trace.
type campaign struct {
	ballot          state.Ballot
	cause           Cause
	answers         []report
	began, lastSent time.Duration
	canvassed       bool // every voter has been asked
	bid             *bid // may be nil
}

// deferTo has a limit, since false alarms make a node patient for seconds, and two voters may each be deferring to the other.
func (r *Replica) deferTo(node member.ID) {
	wait := 6 * r.table.Health.Timeout(node)
	if !mutant.On("voter defers without a limit") {
		wait = min(wait, quorumTimeout)
	}
	r.hearsay().deferral = deferral{node, r.table.Now() + wait}
}

func (c *campaign) answer(voter state.VoterID) (*report, bool) {
	i := slices.IndexFunc(c.answers, func(a report) bool { return a.Voter == voter })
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
	return r.Changing() || r.beingChecked() || r.provisional() && !r.disputed()
}

func (r *Replica) stand(cause Cause) bool {
	t := r.table
	if r.Changing() || r.Owns() || !r.Header.Exists() || !r.QuorumInReach() ||
		r.heard != nil && r.Header.Config.Number < r.heard.leftOutOf || t.Now() < r.deferred().until && t.Health.Up(r.deferred().to) ||
		!r.mayVote() {
		return false
	}
	// A voter that may not vote in its own config can't win, but the answers may show it whom to pass the group to.
	if _, known := r.firstAllowedConfig(witnesses(&r.Header)); !known {
		return false
	}
	ballot := state.Ballot{Round: max(r.Leader().Round, r.firstRound()) + 1, Run: t.Run, Owner: t.Self}
	r.campaign = &campaign{ballot: ballot, cause: cause, began: t.Now()}
	r.atNextTick()
	return true
}

// canvass asks every voter that has yet to answer.
func (r *Replica) canvass() {
	c := r.campaign
	c.lastSent, c.canvassed = r.table.Now(), true
	for _, voter := range r.liveOthers(r.Header.Config.AllVoters()) {
		if _, answered := c.answer(voter); !answered {
			r.table.Links.Send(voter.Node, r.prepare(voter, c.ballot))
		}
	}
}

func (r *Replica) prepare(voter state.VoterID, ballot state.Ballot) *prepare {
	named := witnesses(&r.Header)
	if mutant.On("bid hides the dropped voters") {
		named = &r.Header.Config
	}
	return &prepare{address: address{r.Group, voter, ballot}, Position: r.Header.Position, Config: *named, Born: r.Header.Born}
}

func (t *Table) onPrepare(from frames.Sender, p *prepare) {
	// A voter answers even a candidate that isn't in its config, which may be the older of the two.
	t.TakePutOff(p.Group)
	r := t.voter(p.Group, p.Voter)
	if r == nil {
		t.Links.Send(from.ID, &promise{report: report{address: p.address, Verdict: unknown}})
		return
	}
	sure := r.vouched() && r.vouchedFor(&p.Config, p.Born)
	may := sure || r.mayBeWary(&p.Config, p.Born)
	first, known := r.firstAllowedConfig(&p.Config)
	if known && p.Config.Number < first {
		t.Links.Send(from.ID, &promise{report: report{address: p.address, Verdict: unknown}})
		return
	}
	if !may && p.Position.Less(r.Header.Position) {
		r.outbid(p.Ballot)
	}
	if !may || !known || mutant.On("ignore a candidate outside the config") && !slices.Contains(state.Nodes(r.Header.Config.AllVoters()), from.ID) {
		return
	}
	voter := r.elector()
	v := voter.Prepare(p.Ballot, p.Position)
	switch v {
	case unsure:
		r.questionFloors(from.ID)
		r.retract(p)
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
	if p.Voter.Node != from.ID {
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
	if _, answered := r.campaign.answer(p.Voter); !answered {
		t.Guard.Witness(from)
		r.reviseFloors(&p.report)
		r.campaign.answers = append(r.campaign.answers, p.report)
		// A bid that is behind is better made by the voter that is ahead than won with a far voter's promise.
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
// The other voters now wait for this one, which must pass the group on.
func (r *Replica) onLatePromise(p *promise) {
	if p.Verdict != holds || r.Changing() || r.Owns() || !r.Leader().Less(p.Ballot) || mutant.On("late promise is ignored") {
		return
	}
	if ahead := r.liveVoter(r.deferred().to); ahead.Node != 0 && ahead != r.ID {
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
		r.passTo(willing[t.Rand.IntN(len(willing))].Voter, c.ballot)
		r.endCampaign()
		return
	}
	if !r.mayJoin(witnesses(&r.Header)) {
		r.lose()
		t.Listener.Doubt(r)
		return
	}
	r.assert(winnerIsAhead, r.electorate().Quorum(func(voter state.VoterID) bool {
		a, answered := c.answer(voter)
		return voter == r.ID || answered && !r.Header.Position.Less(a.Position)
	}))
	if c.bid != nil {
		r.winBid(false)
		return
	}
	header := r.inherited()
	r.settleRevocation(&header)
	r.campaign = nil
	t.countTakeover(c.cause)
	revoked := header.Config.Number != r.Header.Config.Number
	if r.takeLeadInHistory(c.ballot, header); revoked {
		r.relink()
	}
	r.linkAnswers(c)
}

// linkAnswers has a winner's updates start from what each voter said that it holds.
func (r *Replica) linkAnswers(c *campaign) {
	for _, a := range c.answers {
		if k := r.lead.link(a.Voter); k != noLink && a.Verdict != unknown {
			k.base, k.heldBase = a.Base, a.Base
		}
	}
}

// inherited is the header with which the voter begins to lead.
func (r *Replica) inherited() state.Header {
	t, header := r.table, r.Header
	if last := header.Position.Ballot.Owner; last != t.Self && last != 0 {
		header.Moves++
		header.TakenFrom, header.TakenAt = last, state.InstantOf(t.Time.Now().UnixMilli())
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
		// The nearest voter that is ahead is asked first. It may reach no quorum, so after that any has a chance, and the last one asked the least.
		if a.Verdict == mismatch && (ahead == nil || ahead.Voter.Node == r.deferred().to || again && a.Voter.Node != r.deferred().to && t.Rand.IntN(2) == 0) {
			ahead = a
		}
		if a.Verdict != holds {
			r.Hear(a.Promised)
		}
	}
	leaderless := func(b state.Ballot) bool { return b.Owner == t.Self || !t.Health.Up(b.Owner) || r.RetiredOn(b.Owner) }
	// The owner that a voter ahead knows of may be fine, unless this campaign has taken promises from it, or this voter has promised higher.
	disturbed = disturbed || ahead != nil && ahead.Promised.Less(r.Promised) && !mutant.On("voter waits for a ballot below its own")
	if ahead != nil && !c.canvassed {
		r.pointTo(ahead.Voter, c.ballot) // which bids with the call that follows
	} else if ahead != nil && (disturbed || leaderless(ahead.Promised) || leaderless(r.Leader()) || ahead.Promised == r.Promised) {
		r.passTo(ahead.Voter, c.ballot)
	} else if ahead != nil {
		r.deferTo(ahead.Voter.Node)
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
	for _, voter := range r.Header.Config.AllVoters() {
		if voter.Node == node {
			if retired = r.table.Retired(voter); !retired {
				return false
			}
		}
	}
	return retired
}

// passTo asks another voter to take over above a ballot, and sends calls there meanwhile.
func (r *Replica) passTo(voter state.VoterID, above state.Ballot) {
	r.pointTo(voter, above)
	r.table.Links.Send(voter.Node, &nudge{address{r.Group, voter, r.Leader()}})
}

func (r *Replica) pointTo(voter state.VoterID, above state.Ballot) {
	r.Hear(above)
	r.deferTo(voter.Node)
	hint := r.Leader()
	hint.Hop, hint.Owner = hint.Hop+1, voter.Node
	r.Hear(hint)
}

// passToAny draws the voter, since any one may reach no quorum.
func (r *Replica) passToAny(voters []state.VoterID) {
	if others := r.liveOthers(voters); len(others) > 0 {
		r.passTo(others[r.table.Rand.IntN(len(others))], r.Leader())
	}
}

func (r *Replica) liveOthers(voters []state.VoterID) []state.VoterID {
	return slices.DeleteFunc(slices.Clone(voters), func(voter state.VoterID) bool { return voter == r.ID || !r.table.Live(voter) })
}

// liveVoter gives a node's voter if that may answer, or the zero VoterID.
func (r *Replica) liveVoter(node member.ID) state.VoterID {
	for _, voter := range r.Header.Config.AllVoters() {
		if voter.Node == node && r.table.Live(voter) {
			return voter
		}
	}
	return state.VoterID{}
}

// GiveWay has a voter that can't win, because the directory holds a later config than its own, ask a voter of that config to stand.
func (r *Replica) GiveWay(directory state.Config) {
	// A joint config can end either way, under one number, and the directory has the end that committed.
	own := &r.Header.Config
	astray := directory.Number == own.Number && !sameVoters(directory.Voters, own.Voters)
	if r.Owns() || directory.Number <= own.Number && !astray {
		return
	}
	// No owner brings such a voter up to date, so it would bid for ever, and each bid can depose one through a voter that lags.
	if !directory.Has(r.ID) {
		r.hearsay().leftOutOf = directory.Number
	}
	r.passToAny(directory.Voters)
}

// Yield offers the group to a voter that may reach a quorum where its owner can't.
func (r *Replica) Yield() {
	if others := r.liveOthers(r.Header.Config.AllVoters()); len(others) > 0 {
		r.table.Links.Send(others[0].Node, &nudge{address{r.Group, others[0], r.Promised}})
	}
}

func (t *Table) onNudge(_ frames.Sender, n *nudge) {
	r := t.Get(n.Group)
	if r == nil || r.ID != n.Voter || n.Ballot.Less(r.Promised) {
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
	for _, voter := range r.Header.Config.AllVoters() {
		if _, answered := c.answer(voter); !answered && t.Live(voter) {
			farthest = max(farthest, t.Health.Timeout(voter.Node))
		}
	}
	if t.Now()-c.began > campaignTimeout+farthest {
		r.lose()
		return
	}
	if t.Now()-c.lastSent > farthest {
		for _, voter := range r.Header.Config.AllVoters() {
			t.Health.Probe(voter.Node)
		}
		r.canvass()
	}
	r.tally()
}

// Successor is the node that should take over: that of the first live voter, leaving out one that is known to have failed.
func (t *Table) Successor(config *state.Config, failed member.ID) member.ID {
	for _, voter := range config.AllVoters() {
		if voter.Node != failed && t.Live(voter) {
			return voter.Node
		}
	}
	return 0
}
