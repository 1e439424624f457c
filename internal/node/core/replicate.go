package core

import (
	"slices"
	"time"

	"tagalong/internal/env"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/paxos"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
)

const maxResends = 6 // for a voter that nothing waits on; the group's next call tries again

// maxUpdateBytes leaves a frame room for its other messages. Steps that take more go in slices, or as a snapshot.
const maxUpdateBytes = env.MaxFrameBytes - 4<<20

// replicate sends each voter what it lacks. The nearest quorum gets it at once and the rest lazily, unless all is set.
// A read asks only the nearest quorum.
func (r *Replica) replicate(all bool) {
	t, l, config := r.table, r.lead, &r.Header.Config
	if l.provisional() {
		return
	}
	needed := len(config.Voters) / 2
	urgent := l.urgent()
	all = all || config.Joint() || l.change != nil || !config.Has(r.ID)
	header := r.sendable()
	// A read that saw a write which can't be sent yet rides on that write's update.
	asking := l.wantAsk > l.confirmed && header.Position == r.Header.Position
	asks, successor := quorumAsked{needed: needed}, t.Successor(config, t.Self)
	for i, k := range l.links {
		if k.isCopy() || k.gone || !r.mayReplicateTo(k.voter) {
			continue
		}
		if !t.Live(k.voter) {
			if k.sentSeq < header.Position.Seq {
				r.skip(k)
			}
			continue
		}
		if k.transfer != nil {
			r.sendPiece(k)
			continue
		}
		if (asks.able >= needed || r.doesWithout(k)) && r.sparesFromWork(k) {
			if k.sentSeq < header.Position.Seq {
				r.skip(k)
			}
			continue
		}
		if k.voter == config.Backstop && l.change == nil && !config.Joint() {
			r.feedBackstop(k, header)
			continue
		}
		chosen := all || asks.wants(t, k) || r.mayVoteInTime(k, needed) && asks.oneMore().wants(t, k)
		prompt := urgent && (chosen || k.voter.Node == successor) // which can take over only if it lacks nothing
		asked := asking && chosen && k.asked < l.wantAsk || l.change.mustAsk(k)
		dawdling := urgent && chosen && k.lazy && k.owes() && header.Position == r.Header.Position
		if asked || dawdling || k.sentSeq < header.Position.Seq {
			r.send(k, header, !prompt)
		}
		asks.count(r, k, l.links[i+1:])
	}
	if urgent && !all {
		r.mayHedge()
	}
}

// send brings a link to a header, by steps if the tail or the history has them.
func (r *Replica) send(k *link, header *state.Header, lazy bool) {
	steps, ok := r.stepsBetween(k.base, header.Base)
	if ok = ok && sizeOf(steps) <= maxUpdateBytes; !ok && r.lead.handed {
		return
	}
	if !ok || r.farBehind(steps) && !r.lead.handed {
		if !r.startCatchUp(k) && (!ok || sizeOf(steps) > r.worthSending(k)) {
			r.startTransfer(k)
		}
		if k.transfer != nil {
			r.sendPiece(k)
			return
		}
	}
	if k.valuesOnly {
		steps = slices.Clone(steps)
		for i := range steps {
			steps[i].Changes = steps[i].Changes.Below(k.below())
		}
	}
	k.base, k.sentSeq = header.Base, header.Position.Seq
	u := &r.table.outgoing
	u.Lazy, u.Durable, u.Header, u.Steps, u.PendingCalls = lazy, 0, *header, steps, nil
	if header.Position.Seq > r.lead.synced.Position.Seq {
		u.Durable = r.table.Count(r.dirty)
	}
	u.Bare = k.Match == header.Position.Seq && !k.isCopy() && k.heldBase == header.Base
	if !lazy {
		u.PendingCalls = r.lead.pendingCalls
	}
	sendBy := turn.LazilyIf(lazy)
	if u.Spare = r.placeSpares(k, u); u.Bare { // a write leaves all the time to the voter's sync
		u.Spare /= 2
		sendBy = r.table.frameBy(u)
	}
	r.table.Links.Post(k.voter.Node, r.ask(k, u), sendBy)
	u.Steps = nil
}

// frameBy is the deadline of an update or its answer. A wait may end in a wake-up of its own,
// and on busy machines any wake-up may be late. So a caller's messages wait only while lateness is small beside their spare time.
func (t *Table) frameBy(u *update) turn.Deadline {
	if u.Spare == 0 || !u.Lazy && u.Spare <= t.Health.Slack() {
		return turn.LazilyIf(u.Lazy)
	}
	return t.Within(u.Spare)
}

// ask addresses and numbers an update.
func (r *Replica) ask(k *link, u *update) *update {
	u.address, u.Ask = address{r.Group, k.voter, r.lead.ballot}, r.table.ask()
	if !k.owes() {
		k.askedAt = r.table.Now()
		if u.Lazy {
			k.askedAt += lazyAllowance
		}
	}
	if !u.Lazy {
		k.askedAt = min(k.askedAt, r.table.Now())
	}
	k.asked, k.lazy, k.skipped, k.itsTurn = u.Ask, u.Lazy, false, false
	r.atNextTick()
	return u
}

// lazyAllowance covers the waits of a lazy update, its sync and its answer.
const lazyAllowance = 3*turn.LazyDelay + turn.Tick

func (t *Table) onAck(from frames.Sender, a *ack) {
	r := t.resident.get(a.Group)
	if r != nil && r.campaign != nil {
		r.keepEarlyAck(from, a)
	}
	if r == nil || r.lead == nil || r.lead.ballot != a.Ballot {
		return
	}
	l := r.lead
	k := l.link(a.Voter)
	if k == noLink || a.Voter.Node != from.ID {
		return
	}
	if a.Verdict == outranked {
		r.Hear(a.Promised)
		// An owner that it can't reach has reached this voter. Taking the group straight back would leave neither the time to commit,
		// so a call that waits goes to this voter, which reaches both.
		if !t.Health.Up(a.Promised.Owner) && l.awaited() != nil && r.Header.Config.Has(k.voter) {
			r.passTo(k.voter, a.Promised)
		} else if !t.Health.Up(a.Promised.Owner) {
			r.deferTo(from.ID)
		}
		if !l.parting {
			r.stepDown()
			r.promise(a.Promised) // were it only heard, an eviction would forget it
		}
		return
	}
	if a.Verdict == unknown {
		r.voterGone(k)
		return
	}
	if a.Verdict == garbled {
		if r.check(); r.lead == nil {
			return
		}
	}
	if mutant.On("late answer confirms a later read") {
		a.Ask = k.asked
	}
	news := k.Step(l.ballot, paxos.Ack{Position: a.Position, Ask: a.Ask})
	if news.Holds || k.wary && !a.Wary {
		t.Guard.Witness(from)
	}
	k.wary = a.Wary
	if news.Holds && k.provisional {
		r.confirmWin()
	}
	if news.Answers {
		t.timeAnswer(k)
		k.askedAt, k.resends, k.run, k.heldBase = t.Now(), 0, from.Run, a.Base
		k.excusing = a.Excusing
		if k.owes() && k.lazy {
			k.askedAt += lazyAllowance
		}
	}
	if !l.handed {
		r.follow(k, a)
		r.settleDebt(k)
	}
	if !k.isCopy() && l.synced != nil { // a bid may be answered before the winner has synced it
		r.count()
		r.advanceChange()
		r.rest()
	}
}

// follow sends a link what its answer shows that it needs next.
func (r *Replica) follow(k *link, a *ack) {
	switch {
	case k.transfer != nil:
		if a.Ask < k.transfer.firstAsk || k.transfer.firstAsk == 0 {
			return
		}
		if k.transfer.backlog != nil {
			r.followSlice(k, a.Base)
			break
		}
		if a.Verdict == tookPiece {
			r.nextPiece(k)
			break
		}
		sent := k.transfer.header.Position.Seq
		k.transfer = nil
		if k.rewind(a.Base); a.Verdict == holds {
			k.sentSeq = max(a.Position.Seq, sent)
			if a.Position == r.Header.Position { // this answer shows that it has caught up, so a move needn't ask again
				k.rewound = a.Ask - 1
			}
		}
	case a.Verdict == garbled && a.Ask > k.rewound: // this voter is sound, so its tail or that one is not
		k.rewind(a.Base)
		r.startTransfer(k)
	case a.Verdict == mismatch && a.Ask > k.rewound:
		k.rewind(a.Base)
	default:
		return
	}
	if k.isCopy() {
		r.updateCopies()
	}
	r.atEndOfTurn()
}

func (r *Replica) voterGone(k *link) {
	l := r.lead
	if k.isCopy() {
		l.links = slices.DeleteFunc(l.links, func(other *link) bool { return other == k })
		return
	}
	if k.gone || l.handed {
		return
	}
	k.gone, k.transfer = true, nil
	if l.change != nil && slices.Contains(l.change.voters, k.voter) {
		r.endChange(l)
	}
	r.atEndOfTurn()
	r.table.Listener.Reconfigured(r)
	if r.Owns() && !r.Header.Config.Quorum(func(voter state.VoterID) bool { return !l.link(voter).gone }) {
		r.stepDown()
		r.table.Listener.Doubt(r)
	}
}

// Gone reports whether the owner knows that a voter will never answer again.
func (r *Replica) Gone(voter state.VoterID) bool {
	return r.lead.link(voter).gone || r.table.Retired(voter)
}

// resend repeats what has gone unanswered for too long.
func (r *Replica) resend() {
	t, l, now := r.table, r.lead, r.table.Now()
	if l.synced == nil {
		return
	}
	needed, late := r.needsAnswers(), false
	for _, k := range l.links {
		switch {
		case !k.awaited(needed):
		case !t.Live(k.voter) && k.transfer != nil && now-time.Duration(k.asked) < blink:
			k.askedAt = now
		case !t.Live(k.voter) || k.resends >= maxResends && (!needed || k.isCopy()):
			late = late || needed && k.owes() // so another is asked in its place
			k.base, k.sentSeq, k.asked, k.transfer = k.heldBase, 0, k.Answered, nil
			r.skip(k)
		case k.lazy && r.sparesFromWork(k):
			k.askedAt = max(k.askedAt, now+lazyAllowance)
		case now-k.askedAt > k.transfer.allowance()+t.Health.Timeout(k.voter.Node)<<min(k.resends, 3):
			t.Health.Probe(k.voter.Node)
			k.askedAt, k.resends, late = now, min(k.resends+1, maxResends), true
			if k.transfer != nil {
				k.transfer.sent = false
			} else {
				k.sentSeq = 0
			}
		}
	}
	w := l.awaited()
	keptWaiting := w != nil && now-w.since > max(turn.Tick/2, t.Health.Slack())
	if (late || keptWaiting) && r.mayVote() {
		r.replicate(true)
		r.updateCopies()
		r.count()
	}
}

// Refresh makes the owner bring every voter in reach up to date, even one that nothing waits for.
func (r *Replica) Refresh() {
	for _, k := range r.lead.links {
		if !k.isCopy() && k.Match < r.Header.Position.Seq && !k.owes() {
			k.sentSeq = 0
		}
	}
	r.atEndOfTurn()
}
