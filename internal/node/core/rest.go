package core

import (
	"math"
	"slices"

	"tagalong/internal/node/turn"
)

// A write is over for its caller in milliseconds, but its lazy updates are answered some ten ticks later. Each of those
// would fetch the replica and all its links from memory to find that nothing is due, so it counts the ticks to pass instead.
const (
	maxIdleTicks = 16
	idleForGood  = math.MaxUint8 // it is among the active, but has no work left
)

// rest does now, while the replica is in the processor's cache, all that its next tick would: usually little is left of a call.
func (r *Replica) rest() {
	if r.lead != nil && r.calm() && !slices.ContainsFunc(r.lead.links, (*link).isCopy) { // copies are updated later in this turn
		r.planTicks()
	}
}

// planTicks decides when the replica next needs a tick.
func (r *Replica) planTicks() {
	if r.ageTail(); r.waits() {
		r.idleTicks = r.ticksToSpare()
	} else {
		r.idleTicks = idleForGood
	}
}

// waits reports whether a tick may have something to repeat, or to give up.
func (r *Replica) waits() bool {
	l := r.lead
	if r.campaign != nil || l == nil {
		return r.campaign != nil
	}
	if l.handed || l.change != nil || len(l.waiters) > 0 || l.synced == nil {
		return true
	}
	needed := r.needsAnswers()
	return slices.ContainsFunc(l.links, func(k *link) bool {
		if k.isCopy() {
			return r.table.Health.Up(k.voter.Node) && (k.updateAt != 0 || k.transfer != nil)
		}
		return k.provisional || k.awaited(needed) && (k.owes() || r.table.Live(k.voter))
	})
}

// needsAnswers reports whether the owner can't leave its voters' answers to the group's next call.
func (r *Replica) needsAnswers() bool {
	l := r.lead
	return len(l.waiters) > 0 || l.change != nil || l.committed.Position.Seq < r.Header.Position.Seq && r.QuorumInReach()
}

// awaited reports whether a link is to be asked again if it stays silent.
func (k *link) awaited(needed bool) bool {
	return !k.gone && (k.transfer != nil || !k.isCopy() && (k.owes() || needed && k.wary))
}

// calm reports whether no call, election, move or snapshot is under way.
func (r *Replica) calm() bool {
	l := r.lead
	return r.campaign == nil && (l == nil || !l.handed && l.change == nil && len(l.waiters) == 0 && l.committed.Position == r.Header.Position &&
		!slices.ContainsFunc(l.links, func(k *link) bool { return k.transfer != nil }))
}

// owes reports whether an update is unanswered.
func (k *link) owes() bool { return k.Answered < k.asked }

// ticksToSpare counts the ticks before an answer could be overdue, or a copy due its update.
func (r *Replica) ticksToSpare() uint8 {
	if !r.calm() {
		return 0
	}
	now := r.table.Now()
	due := now + maxIdleTicks*turn.Tick
	if r.lead == nil {
		return maxIdleTicks
	}
	for _, k := range r.lead.links {
		if k.isCopy() && k.updateAt != 0 {
			due = min(due, k.updateAt-turn.Tick) // ticks come a little late, which adds up
		} else if !k.isCopy() && k.owes() {
			due = min(due, k.askedAt)
		}
	}
	return uint8(max(due-now, 0) / turn.Tick)
}
