package core

import (
	"bytes"
	"slices"
	"time"

	"tagalong/internal/node/state"
)

// An owner sends its writes to some voters lazily, so its outage leaves those behind, just when a commit needs them.
// A voter that lacks the base of a bid is sent the bid again, with what it lacks. It accepts that by the same rules as the first.
// That costs a round trip. A node that lags in one group may well in others, so the next bids to it bring their past along.
const (
	laggingFor   = 300 * time.Millisecond
	maxPastBytes = 8 << 10 // that go unasked
)

// offerBid sends a voter the bid for the first time.
func (r *Replica) offerBid(voter state.VoterID) {
	t, b, p := r.table, r.campaign.bid, r.bidTo(voter)
	if t.Now() < t.hedges.lagging[voter.Node] {
		// A voter skips the steps that it holds, but stores a snapshot whatever it holds.
		if slots, _, size := r.trace(0, maxPastBytes); len(slots) > 0 && size <= maxBidBytes {
			r.addSteps(p.First, slots)
		} else {
			r.addSnapshot(p.First, maxPastBytes, r.Header.Base)
		}
	}
	b.offers = append(b.offers, p.First)
	t.Links.Send(voter.Node, p)
}

// supplied reports whether a voter of the bid that has promised is sent all that it lacks, by a second offer if need be.
func (r *Replica) supplied(a *report) bool {
	t, b := r.table, r.campaign.bid
	i := slices.Index(b.among, a.Voter)
	if a.Base == r.Header.Base || i < 0 {
		return false
	}
	if t.hedges.lagging[a.Voter.Node] = t.Now() + laggingFor; b.offers[i].fits(a.Base) {
		return true
	}
	p := r.bidTo(a.Voter)
	if !r.addPast(p.First, a.Base) {
		return false
	}
	t.Links.Send(a.Voter.Node, p)
	return true
}

// addPast makes an update fit a voter that holds an earlier base, unless it would then be too large.
func (r *Replica) addPast(u *update, held state.Position) bool {
	slots, from, size := r.trace(held.Seq, maxBidBytes)
	if from != held || size > maxBidBytes {
		return r.addSnapshot(u, maxBidBytes, held)
	}
	r.addSteps(u, slots)
	return true
}

// addSteps puts some of the history before an update's own steps.
func (r *Replica) addSteps(u *update, slots []slot) {
	var past []step
	for _, at := range slots {
		e, _ := r.table.history.get(at)
		past = append(past, step{From: e.From, To: e.To, Changes: bytes.Clone(e.Changes)})
	}
	u.Steps = append(past, u.Steps...)
}

// addSnapshot puts the whole state in the place of an update's steps, unless it is too large.
func (r *Replica) addSnapshot(u *update, limit int64, held state.Position) bool {
	if r.Header.SnapshotBytes() > limit {
		return false
	}
	tr := transfer{piece: &piece{Transfer: r.table.ask(), Last: true}}
	if tr.read(r.Keys(), state.EndOfKeys, tr.piece); !tr.piece.Last {
		return false
	}
	for _, s := range u.Steps {
		tr.piece.Changes = slices.AppendSeq(tr.piece.Changes, s.Changes.All())
	}
	r.table.countCopied((&link{voter: u.Voter, base: held}).snapshotCause(), true, &tr)
	u.Steps, u.Piece = nil, tr.piece
	return true
}

// fits reports whether a voter that holds a base could take the update.
func (u *update) fits(base state.Position) bool {
	return u.Piece != nil || base == u.Header.Base || stepFrom(u.Steps, base) >= 0
}
