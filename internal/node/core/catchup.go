package core

import (
	"bytes"
	"slices"
	"time"

	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// A replica that has been away, or that has a new owner, is caught up from the history. If it lacks much, that goes in slices,
// one in flight at a time as the pieces of a snapshot do. Each ends at a checkpoint, so it is an ordinary update to an earlier state.

const (
	sliceBytes = 32 << 10 // about a millisecond of a follower's turn
	// A replica that has been sent steps as old as this is not just following.
	behindAfter = time.Second
)

// backlog is the steps of a catch-up that have yet to be sent, oldest first.
type backlog struct {
	steps []slot
	end   state.Position // the base that they lead to
}

// trace follows the group's steps back as far as a Seq, or until they pass a size. It gives them oldest first, and the base that they begin at.
func (r *Replica) trace(seq uint64, limit int) (steps []slot, from state.Position, size int) {
	from = r.Header.Base
	for at, e := range r.table.history.back(r.lastStep) {
		if from.Seq <= seq || e.To != from || size > limit {
			break
		}
		steps, from, size = append(steps, at), e.From, size+len(e.Changes)
	}
	slices.Reverse(steps)
	return steps, from, size
}

// worthSending is the most bytes of steps that cost less than a snapshot, which must also be read from the disk.
func (r *Replica) worthSending(k *link) int {
	const readCost = 2 << 10
	if k.valuesOnly {
		return readCost + int(r.Header.Bytes)
	}
	return readCost + int(r.Header.SnapshotBytes())
}

// farBehind reports whether some steps of the tail should go in slices.
func (r *Replica) farBehind(steps []step) bool {
	return len(steps) > 1 && r.table.Now()-steps[0].at > behindAfter && sizeOf(steps) > sliceBytes
}

func sizeOf(steps []step) (size int) {
	for i := range steps {
		size += len(steps[i].Changes)
	}
	return size
}

// startCatchUp reports whether the history has the steps that a link lacks.
func (r *Replica) startCatchUp(k *link) bool {
	r.seal()
	steps, from, _ := r.trace(k.base.Seq, r.worthSending(k))
	return from == k.base && r.cutSlice(k, backlog{steps, r.Header.Base}, sliceBytes)
}

// followSlice goes on from the base that a link holds after a slice.
func (r *Replica) followSlice(k *link, base state.Position) {
	tr := k.transfer
	k.rewind(base)
	if base == tr.slice[0].From { // it would be refused again
		r.startTransfer(k)
	} else if base != tr.header.Base || !r.nextSlice(k) {
		k.transfer = nil
	}
}

// nextSlice is larger by what has been written since the last, so that a catch-up ends however busy its group is.
func (r *Replica) nextSlice(k *link) bool {
	r.seal()
	left := k.transfer.backlog
	steps, from, written := r.trace(left.end.Seq, r.worthSending(k))
	return from == left.end && r.cutSlice(k, backlog{append(left.steps, steps...), r.Header.Base}, sliceBytes+written)
}

// cutSlice makes the first steps of a backlog a link's transfer. It fails if the history has lost them, or no checkpoint is in reach.
func (r *Replica) cutSlice(k *link, left backlog, want int) bool {
	t := r.table
	tr, size := &transfer{piece: &piece{Transfer: t.ask(), Last: true}, header: r.Header, backlog: &left}, 0
	for len(left.steps) > 0 {
		e, ok := t.history.get(left.steps[0])
		if size += len(e.Changes); !ok || size > maxTailBytes {
			return false
		}
		if k.valuesOnly {
			e.Changes = e.Changes.Below(k.below())
		} else {
			e.Changes = bytes.Clone(e.Changes)
		}
		tr.slice, left.steps = append(tr.slice, e.step), left.steps[1:]
		if size >= want && len(left.steps) > 0 && r.stopAt(&e, k, &tr.header) {
			break
		}
	}
	t.countCopied("catch_up", k.transfer == nil, tr)
	k.transfer = tr
	r.noteSize(k)
	r.atNextTick()
	return true
}

// stopAt gives an entry's header, if a link may be left at that state. A voter is only ever sent the present config,
// since its witnesses, and its very place in the group, go by the config that it holds.
func (r *Replica) stopAt(e *entry, k *link, header *state.Header) bool {
	if len(e.checkpoint) == 0 {
		return false
	}
	var h state.Header
	wire.MustDecode(e.checkpoint, &h)
	if !k.isCopy() && (h.Config.Number != r.Header.Config.Number || h.Published != r.Header.Published) {
		return false
	}
	*header = h
	return true
}

// sendSlice ends the transfer with the last slice, so that later updates needn't wait for its answer.
func (r *Replica) sendSlice(k *link) {
	t, tr := r.table, k.transfer
	u := &update{Header: tr.header, Steps: tr.slice}
	if len(tr.backlog.steps) > 0 {
		t.Links.SendBulk(k.voter.Node, r.askInTransfer(k, u))
		return
	}
	u.Lazy = k.isCopy() || !r.lead.urgent()
	k.transfer, k.base, k.sentSeq = nil, u.Header.Base, u.Header.Position.Seq
	t.Links.Post(k.voter.Node, r.ask(k, u), turn.LazilyIf(u.Lazy && !k.isCopy()))
}
