package core

import (
	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/turn"
)

func (r *Replica) report(to address, v verdict) report {
	return report{to, v, r.Promised, r.Header.Position, r.Header.Base, false, false}
}

func (t *Table) onUpdate(from frames.Sender, u *update) {
	if u.Voter.Serial == copySerial {
		t.updateCopy(from, u)
		return
	}
	if t.outdatedBirth(from, u) {
		return
	}
	r := t.voter(u.Group, u.Voter)
	if r == nil {
		t.Links.Send(from.ID, &ack{report{address: u.address, Verdict: unknown}, u.Ask})
		return
	}
	may, sure := r.mayAccept(u)
	// A refusal is no vote. An emptied voter has no config to be judged by, and gets none until it has refused.
	if refuses := u.Ballot.Less(r.Promised) && r.Emptied(); !may && !refuses {
		return
	}
	r.follows = true
	v, voter := outranked, r.voter()
	if voter.Accept(u.Ballot) || u.Piece != nil && mutant.On("snapshot below the promise") {
		r.promise(voter.Promised)
		v = r.accept(from, u)
	}
	if r.unsaved && (from.ID == u.Ballot.Owner || !mutant.On("a voter is no witness at second hand")) {
		t.Guard.Witness(from)
	}
	if sure && v == holds {
		r.confirm()
	}
	if len(u.PendingCalls) > 0 && sure && v == holds && r.Header.Position.Ballot == u.Ballot {
		r.vote(u)
	}
	// The report waits for the disk even if this update changed nothing: an earlier one may not be synced yet.
	reply := ack{r.report(u.address, v), u.Ask}
	reply.Excusing, reply.Wary = r.excusing(), !sure
	written := mutant.Zero("ack before sync", r.dirty)
	if mutant.On("report an unsynced position") && !r.unsaved {
		written = 0
	}
	if !u.Lazy {
		t.SyncBy(written, t.Within(turn.Grace(u.Spare)))
	}
	t.postAck(written, from.ID, reply, t.frameBy(u))
}

func (t *Table) postAck(written turn.Mark, to member.ID, a ack, by turn.Deadline) {
	t.outgoingAck = a
	t.Links.PostOnceDurable(written, to, &t.outgoingAck, by)
	t.outgoingAck.Group = "" // which is part of a frame
}

func (r *Replica) accept(from frames.Sender, u *update) verdict {
	r.assert(promiseCovers, u.Ballot.Compare(r.Promised) == 0)
	r.assert(soundKeys, r.Sound())
	r.unshareHeader()
	v, applied, advanced := r.take(r.table.Store, u)
	if v == garbled && u.Piece == nil {
		r.table.Log.Error("an update doesn't add up to its checksum, so it is refused", "group", string(r.Group), "from", r.table.Links.Name(from.ID))
	}
	if v == tookPiece {
		r.tellLastSteps(from, u)
	}
	if !advanced {
		return v
	}
	r.save()
	r.keepOwnersWrite(from, u)
	if h := r.heard; h != nil && h.bid != nil && !u.Ballot.Less(h.bid.ballot) {
		h.bid = nil
	}
	if r.lead != nil && u.Piece != nil {
		r.stepDown()
	}
	if u.Piece != nil {
		r.lastStep = slot{}
	}
	r.remember(applied...)
	return v
}

func (t *Table) updateCopy(from frames.Sender, u *update) {
	m, v := t.advanceCopy(u)
	reply := ack{report{address: u.address, Verdict: v}, u.Ask}
	if m != nil {
		reply.Position, reply.Base = m.Header.Position, m.Header.Base
	}
	// Nothing counts on a copy, so it speaks up only when the owner has something to do.
	if reply.Verdict == holds && u.Piece == nil && u.Lazy {
		return
	}
	var written turn.Mark
	if reply.Verdict == tookPiece && (from.ID == t.Self || t.Swamped()) {
		// The next piece waits for the disk, or an owner would copy whole groups to its own node within one turn.
		written = t.Dirty()
	}
	t.postAck(written, from.ID, reply, turn.Now)
}
