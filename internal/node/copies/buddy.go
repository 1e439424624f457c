package copies

import (
	"time"

	"tagalong/internal/node/mesh"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// buddy is a site's record of a node in another domain that keeps its writes until they commit.
type buddy struct {
	sent, held uint64
	sentAt     time.Duration
}

// sendToBuddies sends pending writes to the first n buddies in reach.
func (r *replica) sendToBuddies(n int) {
	k, s := r.keeper, r.site
	for i := range s.buddies {
		b, seat := &s.buddies[i], s.holders[i+1]
		if n == 0 || !k.Up(seat.Node) {
			continue
		}
		n--
		if writes := s.spool.batch(max(b.sent, s.spool.committed)); len(writes) > 0 {
			b.sent, b.sentAt = writes[len(writes)-1].Position, k.Now()
			k.Send(seat.Node, &hold{s.spool.streamID, s.holders[0], seat, s.spool.committed, writes})
		}
	}
}

// pressBuddies tries every buddy for writes that have waited too long, or were answered from one disk.
func (r *replica) pressBuddies() {
	k, s := r.keeper, r.site
	if s.spool == nil || s.spool.committed >= s.spool.synced {
		return
	}
	safe := s.spool.committed
	for _, b := range s.buddies {
		safe = max(safe, b.held)
	}
	if safe >= s.spool.synced || len(s.unsaved) > 0 && k.Now()-s.unsaved[0].request.arrived < k.Patience(k.Self) {
		return
	}
	for i := range s.buddies {
		if b, node := &s.buddies[i], s.holders[i+1].Node; b.sent > b.held && k.Now()-b.sentAt > k.Patience(node) {
			b.sent = b.held
			k.Probe(node)
		}
	}
	r.sendToBuddies(len(s.buddies))
}

// releaseBuddies tells the buddies what has committed.
func (r *replica) releaseBuddies() {
	s := r.site
	for i, b := range s.buddies {
		if len(s.spool.writes) > 0 && b.sent >= s.spool.writes[0].Position {
			r.keeper.Post(s.holders[i+1].Node, &hold{s.spool.streamID, s.holders[0], s.holders[i+1], s.spool.committed, nil}, true)
		}
	}
}

func (k *Keeper) retired(holder state.SeatID) bool { return k.Retired(holder.Node, holder.Incarnation) }

func (k *Keeper) isSelf(holder state.SeatID) bool {
	return holder.Node == k.Self && holder.Incarnation == k.Incarnation
}

func (k *Keeper) onHold(from mesh.Sender, h *hold) {
	// A site that has been removed may still be running, and its stream sealed on this buddy's word.
	if k.retired(h.Site) && !mutant.On("buddy holds for a retired site") || !k.isSelf(h.Buddy) || len(h.Writes) == 0 && k.spools[h.streamID] == nil {
		return
	}
	sp := k.spool(h.streamID)
	sp.noteCommitted(h.Committed)
	sp.last = max(sp.last, sp.committed)
	for _, w := range h.Writes {
		if (w.Position == sp.last+1 || mutant.On("buddy holds past a gap") && w.Position > sp.last) && k.spoolBytes < k.limits.SpoolBytes {
			sp.append(w, false)
		}
	}
	if reply := (&held{h.streamID, sp.last}); len(h.Writes) > 0 {
		k.Await(mutant.Zero("buddy answers before its sync", sp.written), func() { k.Send(from.ID, reply) })
	}
}

func (k *Keeper) onHeld(from mesh.Sender, h *held) {
	sp := k.spools[h.streamID]
	if sp == nil || sp.site == nil {
		return
	}
	s := sp.site.site
	for i := range s.buddies {
		if s.holders[i+1].Node == from.ID {
			s.buddies[i].held = max(s.buddies[i].held, h.Through)
		}
	}
	sp.site.acknowledge()
}

func (k *Keeper) onFlush(_ mesh.Sender, f *Flush) {
	if !k.isSelf(f.Holder) {
		return
	}
	// The owner's word that the site is retired won't do: this node must itself refuse the site from now on, across restarts.
	ended := f.Ended || k.retired(f.Site) && k.invoker.Catalog.Durable()
	if f.ToSite {
		r := k.copies[f.Group]
		ended = r == nil || r.site == nil || r.site.nonce != f.Nonce
	}
	if ended || k.spools[f.streamID] != nil {
		sp := k.spool(f.streamID)
		sp.final = sp.final || ended
		sp.push()
	}
}
