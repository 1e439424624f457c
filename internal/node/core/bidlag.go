package core

import (
	"bytes"
	"slices"

	"tagalong/internal/node/state"
	"tagalong/internal/version"
)

// An owner sends its writes to some voters at leisure, so its outage leaves those behind, just when a commit needs them.
// A voter that lacks the base of a bid is sent the bid again, with what it lacks. It accepts that by the same rules as the first.

// rebid does so if a promise shows the need, and reports whether it has.
func (r *Replica) rebid(a *report) bool {
	t, b := r.table, r.campaign.bid
	if a.Base == r.Header.Base || !slices.Contains(b.among, a.Seat) {
		return false
	}
	p := r.bidTo(a.Seat)
	if missed, kept := r.stepsSince(a.Base); kept {
		p.First.Steps = append(missed, p.First.Steps...)
	} else if r.Header.SnapshotBytes() <= maxBidBytes && t.Links.Version() >= version.Second {
		tr := transfer{piece: &piece{Transfer: t.ask(), Last: true}}
		if tr.read(r.Keys(), state.EndOfKeys, tr.piece); !tr.piece.Last {
			return false
		}
		tr.piece.Changes = append(tr.piece.Changes, b.changes...)
		t.countCopied((&link{seat: a.Seat, base: a.Base}).snapshotCause(), true, &tr)
		p.First.Steps, p.First.Piece = nil, tr.piece
	} else {
		return false
	}
	t.Links.Send(a.Seat.Node, p)
	return true
}

// stepsSince gives the steps from a base to the seat's own, if the history has them and they fit a bid.
func (r *Replica) stepsSince(base state.Stamp) (steps []step, kept bool) {
	positions, from, size := r.trace(base.Seq, maxBidBytes)
	if from != base || size > maxBidBytes {
		return nil, false
	}
	for _, at := range positions {
		e, _ := r.table.history.get(at)
		steps = append(steps, step{From: e.From, To: e.To, Changes: bytes.Clone(e.Changes)})
	}
	return steps, true
}

// fits reports whether a seat that holds a base could take the update.
func (u *update) fits(base state.Stamp) bool {
	return u.Piece != nil || base == u.Header.Base || stepFrom(u.Steps, base) >= 0
}
