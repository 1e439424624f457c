package core

import (
	"cmp"
	"slices"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/rollback"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// A call from a far entry takes a short cut: the followers answer the entry as well as the owner, and the entry counts the
// quorum itself. The owner may never hear what the entry counted, so it can't testify to it. In its place it keeps a pledge,
// which is a claim on every seat, until it has itself seen the state commit.

// longWay is the sum of round trips, from the entry to the owner and on to its quorum, at which a short cut is worth its frames.
// The gaps of a paced owner count too, since it stops the call twice. So does a slow disk for a write: at 2 ms it sets as slow a pace by itself.
const (
	longWay   = 10 * time.Millisecond
	quickSync = time.Millisecond
)

// PendingCall names a call that an entry waits for, and the state that it rests on.
type PendingCall struct {
	Entry  member.ID
	Number uint64
	seq    uint64
}

// Code implements wire.Value.
func (e *PendingCall) Code(c *wire.Coder) {
	wire.Fixed32(c, &e.Entry)
	wire.Fixed64(c, &e.Number)
	wire.Uint(c, &e.seq)
}

// Vote tells an entry that a follower's disk holds a stamp, and that it had promised no higher ballot when the entry's call reached it.
type Vote struct {
	Number uint64
	Seat   state.SeatID
	Stamp  state.Stamp
}

// Kind implements wire.Message.
func (*Vote) Kind() wire.Kind { return wire.Vote }

// Code implements wire.Value.
func (v *Vote) Code(c *wire.Coder) {
	wire.Fixed64(c, &v.Number)
	v.Seat.Code(c)
	v.Stamp.Code(c)
}

// Shortcut is what an entry must hear to count a quorum: the call's wait is over when Needed of the Followers vote for Stamp.
type Shortcut struct {
	Stamp     state.Stamp
	Followers []state.SeatID
	Needed    int
	Written   turn.Mark // the entry mustn't be told before this
}

// Shortcut has the followers vote at an entry on the Write or Read that has just been made. It gives nil if that isn't worth it.
func (r *Replica) Shortcut(e PendingCall) *Shortcut {
	t, l, config := r.table, r.lead, &r.Header.Config
	if l == nil { // it is bidding
		return nil
	}
	needed, asks := len(config.Seats)/2, l.unsealed || l.wantAsk > l.confirmed
	if !asks || needed == 0 || config.Joint() || !r.claimsSuffice() || !config.Has(r.ID) || !r.claims() || !r.vouched() {
		return nil
	}
	way := t.Health.RoundTrip(e.Entry) + r.quorumTrip(needed) + 2*t.CurrentPace()
	if l.unsealed {
		way += 4 * max(t.UsualSync()-quickSync, 0)
	}
	if way < longWay {
		return nil
	}
	followers := slices.DeleteFunc(slices.Clone(config.Seats), func(seat state.SeatID) bool { return seat == r.ID })
	cut := &Shortcut{Stamp: r.Header.Stamp, Followers: followers, Needed: needed}
	e.seq = cut.Stamp.Seq
	if l.pendingCalls = append(l.pendingCalls, e); l.committed.Stamp != cut.Stamp {
		t.pledge(&inFlight{r.Group, cut.Stamp, followers})
		cut.Written = mutant.Zero("owner offers before its sync", t.Unsynced())
	}
	return cut
}

// mayVoteInTime reports whether a seat is worth asking beside the owner's nearest quorum: it is near, or may be nearer to a far entry than those are.
func (r *Replica) mayVoteInTime(k *link, needed int) bool {
	health := r.table.Health
	return slices.ContainsFunc(r.lead.pendingCalls, func(e PendingCall) bool {
		return health.Timely(k.seat.Node) || health.RoundTrip(k.seat.Node) < r.quorumTrip(needed)+health.RoundTrip(e.Entry)
	})
}

// quorumTrip is the round trip to the farthest of the nearest seats that are needed.
func (r *Replica) quorumTrip(needed int) (trip time.Duration) {
	for _, k := range r.lead.links {
		if needed > 0 && !k.isCopy() && r.table.Live(k.seat) {
			needed, trip = needed-1, r.table.Health.RoundTrip(k.seat.Node)
		}
	}
	return trip
}

// vote follows an update that this seat has accepted. It names the pending call's stamp even if the seat holds a later one,
// since the owner may have made no pledge for that.
func (r *Replica) vote(u *update) {
	t, pendingCalls, seat, stamp := r.table, u.PendingCalls, r.ID, r.Header.Stamp
	t.AwaitLazily(mutant.Zero("vote before sync", r.dirty), func() {
		for _, e := range pendingCalls {
			if mutant.On("vote names the latest stamp") {
				e.seq = max(e.seq, stamp.Seq)
			}
			if e.seq <= stamp.Seq {
				t.Links.Send(e.Entry, &Vote{e.Number, seat, state.Stamp{Ballot: stamp.Ballot, Seq: e.seq}})
			}
		}
	})
}

func (t *Table) openPledges() {
	t.pledges.open(t.Disk, keyspace.Pledges)
}

// pledge replaces the pledge of the same ballot, which it covers. Those of earlier ballots may name other seats.
func (t *Table) pledge(w *inFlight) {
	kept := slices.DeleteFunc(t.pledges.of[w.Group], func(old inFlight) bool { return old.Stamp.Ballot == w.Stamp.Ballot })
	if mutant.On("pledge isn't stored") {
		t.pledges.of[w.Group] = append(kept, *w)
		return
	}
	t.pledges.set(t.Disk, w.Group, append(kept, *w))
}

// redeem drops the pledges once this node has committed the last of them, or a later config has done without its seat.
func (r *Replica) redeem() {
	t := r.table
	if held := t.pledges.of[r.Group]; held != nil && (r.dropped || !r.lead.committed.Stamp.Less(held[len(held)-1].Stamp)) {
		t.pledges.set(t.Disk, r.Group, nil)
	}
}

// PledgesOn gives the owners' pledges as claims on a peer.
func (t *Table) PledgesOn(peer member.ID) (claims []rollback.Claim) {
	for _, held := range t.pledges.of {
		for _, w := range held {
			claims = append(claims, w.claimsOn(func(node member.ID) bool { return node == peer && !mutant.On("owner makes no pledge") })...)
		}
	}
	slices.SortStableFunc(claims, func(a, b rollback.Claim) int { return cmp.Compare(a.Group, b.Group) }) // for replayable runs
	return claims
}
