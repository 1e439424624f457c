package copies

import (
	"cmp"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// buddy is a site's record of a node in another domain that keeps its writes until they commit.
type buddy struct {
	voter      state.VoterID
	sent, held uint64
	sentAt     time.Duration
}

// flying is the size of the writes that the buddy has been sent, and has not answered for.
func (b *buddy) flying(sp *pendingLog) int { return sp.bytesBetween(max(b.held, sp.committed), b.sent) }

// sendToBuddy sends pending writes to the nearest buddies that aren't overdue.
// Those that are overdue get them too, since only an answer clears them. So does a spare, if one of those buddies is slow.
func (r *replica) sendToBuddy() {
	k, buddies := r.keeper, r.site.buddies
	needed, answering, slow := r.buddiesNeeded(), 0, false
	slices.SortStableFunc(buddies, func(a, b buddy) int {
		return cmp.Compare(k.Health.RoundTrip(a.voter.Node), k.Health.RoundTrip(b.voter.Node))
	})
	for i := range buddies {
		node := buddies[i].voter.Node
		if !k.Health.Up(node) || answering >= needed && !k.Health.Spare(node) {
			continue
		}
		since, owes := k.silentSince[node]
		if r.sendTo(&buddies[i]); !owes || k.Now()-since < k.Health.RoundTrip(node)+k.Health.HedgeGrace() {
			answering++
			if slow = slow || k.Health.Slow(node); answering > needed || answering == needed && !slow {
				return
			}
		}
	}
}

// MayHedge reports whether any write waits for a buddy.
func (k *Keeper) MayHedge() bool { return len(k.silentSince) > 0 }

// Hedge takes the writes whose buddy has fallen overdue to the next, without waiting for a tick.
func (k *Keeper) Hedge() {
	if len(k.silentSince) == 0 || k.Now() < k.hedgeAt {
		return
	}
	k.hedgeAt = k.Now() + k.Health.HedgeGrace()/4
	for _, r := range k.busy {
		if r.site != nil && len(r.site.unsaved) > 0 {
			r.sendToBuddy()
		}
	}
}

// buddyTrip is the round trip to the nearest buddy, as of the last write.
func (r *replica) buddyTrip() time.Duration {
	if len(r.site.buddies) == 0 {
		return 0
	}
	return r.keeper.Health.RoundTrip(r.site.buddies[0].voter.Node)
}

func (r *replica) sendTo(b *buddy) {
	k, s := r.keeper, r.site
	if b.flying(s.pendingLog) >= windowBytes {
		return
	}
	writes := s.pendingLog.batch(max(b.sent, s.pendingLog.committed))
	if len(writes) == 0 {
		return
	}
	b.sent, b.sentAt = writes[len(writes)-1].Position, k.Now()
	if _, owes := k.silentSince[b.voter.Node]; !owes {
		k.silentSince[b.voter.Node] = b.sentAt
	}
	k.Links.Send(b.voter.Node, &hold{s.pendingLog.streamID, s.holders[0], b.voter, s.pendingLog.committed, writes})
}

// pressBuddies tries every buddy, and the owner, for writes that have waited too long or were answered from one disk.
func (r *replica) pressBuddies() {
	k, s := r.keeper, r.site
	if r.safe() >= s.pendingLog.synced || len(s.unsaved) > 0 && k.Now()-s.unsaved[0].arrived < k.Health.Timeout(k.Self) {
		return
	}
	for i := range s.buddies {
		b := &s.buddies[i]
		if b.sent > b.held && k.Now()-b.sentAt > k.Health.Timeout(b.voter.Node)+route.SlowTransfer(len(s.buddies)*b.flying(s.pendingLog)) {
			b.sent = b.held
			k.Health.Probe(b.voter.Node)
		}
		if k.Health.Up(b.voter.Node) {
			r.sendTo(b)
		}
	}
	s.pendingLog.hurry()
}

// releaseBuddies tells the buddies what has committed.
func (r *replica) releaseBuddies() {
	s := r.site
	for _, b := range s.buddies {
		if len(s.pendingLog.writes) > 0 && b.sent >= s.pendingLog.writes[0].Position {
			r.keeper.Links.Post(b.voter.Node, &hold{s.pendingLog.streamID, s.holders[0], b.voter, s.pendingLog.committed, nil}, true)
		}
	}
}

func (k *Keeper) retired(holder state.VoterID) bool {
	return k.Guard.Retired(holder.Node, holder.Incarnation)
}

// Draining reports whether this node is leaving the cluster, so that no new write may come to rest on its disk.
func (k *Keeper) Draining() bool {
	self := k.invoker.Catalog.Member(k.Self)
	return self != nil && self.Standing != member.Active && !mutant.On("draining node takes causal writes")
}

// hasDrainingBuddy is true of a site whose stream would need the word of a node that may soon be switched off.
func (r *replica) hasDrainingBuddy() bool {
	return r.site != nil && slices.ContainsFunc(r.site.buddies, func(b buddy) bool {
		m := r.keeper.invoker.Catalog.Member(b.voter.Node)
		return m != nil && m.Standing == member.Draining
	})
}

func (k *Keeper) isSelf(holder state.VoterID) bool {
	return holder.Node == k.Self && holder.Incarnation == k.Guard.Incarnation()
}

func (k *Keeper) onHold(from frames.Sender, h *hold) {
	// A site that has been removed may still be running, and its stream sealed on this buddy's word.
	if k.retired(h.Site) && !mutant.On("buddy holds for a retired site") || !k.isSelf(h.Buddy) || (len(h.Writes) == 0 || k.Draining()) && k.pendingLogs[h.streamID] == nil {
		return
	}
	sp := k.pendingLog(h.streamID)
	if sp.source = from.ID; h.Committed > sp.committed {
		sp.movedAt = k.Now()
	}
	sp.noteCommitted(h.Committed)
	sp.last = max(sp.last, sp.committed)
	if k.Draining() { // its silence sends the site to its next buddy
		return
	}
	for _, w := range h.Writes {
		if (w.Position == sp.last+1 || mutant.On("buddy holds past a gap") && w.Position > sp.last) && k.pendingLogBytes.Total() < k.limits.PendingLogBytes {
			sp.append(w, false, nil)
		}
	}
	if len(h.Writes) > 0 {
		site, reply := from.ID, &held{sp.streamID, sp.last}
		k.Await(mutant.Zero("buddy answers before its sync", sp.written), func() { k.Links.Send(site, reply) })
	}
}

func (k *Keeper) onHeld(from frames.Sender, h *held) {
	if since, owes := k.silentSince[from.ID]; owes {
		k.Health.NoteAnswer(from.ID, k.Now()-since)
		delete(k.silentSince, from.ID)
	}
	sp := k.pendingLogs[h.streamID]
	if sp == nil || sp.site == nil {
		return
	}
	s := sp.site.site
	for i := range s.buddies {
		if s.buddies[i].voter.Node == from.ID {
			s.buddies[i].held = max(s.buddies[i].held, h.Through)
		}
	}
	sp.site.acknowledge()
}
