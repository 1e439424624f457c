package core

import (
	"cmp"
	"slices"

	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// Most groups get no call while their owner is out, so their heir only gathers a quorum's promises, and is then elected.
// That is a winner who is slow to write: its restamp rides on the first call, which takes one round like any other.
// A later candidate outbids it as it would an owner.

// Stand is Campaign for a group that no call waits for. It asks few seats, and leaves the seat elected.
func (r *Replica) Stand() bool {
	if r.Elected() {
		return false
	}
	if r.Unsettled() || r.Header.Config.Joint() || r.Header.Wake != 0 { // an owner has work to do unasked
		return r.Campaign()
	}
	if !r.stand(true) {
		return false
	}
	t, config := r.table, &r.Header.Config
	others := r.liveOthers(config.Seats)
	slices.SortStableFunc(others, func(a, b state.SeatID) int { return cmp.Compare(t.RoundTrip(a.Node), t.RoundTrip(b.Node)) })
	nearest, heir := len(config.Seats)/2, t.Heir(config, t.Self)
	r.canvass(others[:nearest])
	// The next in line must know whose outage to act on.
	r.canvass(slices.DeleteFunc(others[nearest:], func(seat state.SeatID) bool { return seat.Node != heir }))
	r.tally()
	return true
}

func (r *Replica) elect(ballot state.Ballot) {
	r.promise(ballot)
	r.OwnedRun = r.table.Run
	r.roleChanged()
}

// takeOffice begins to lead. If the seat's own promise is on disk by now, the restamp needn't wait for a sync before it leaves.
func (r *Replica) takeOffice() {
	stored, synced := r.Header, r.dirty <= r.table.Synced() || mutant.On("elected seat sends before its promise is synced")
	if r.takeLead(r.Promised, r.Inherited(), nil); synced {
		r.lead.synced = &stored
	}
}

// Elected reports whether the seat has won a ballot, the highest that it knows of, and has yet to write under it.
func (r *Replica) Elected() bool {
	return r.holdsBallot() && !r.restamped() && r.campaign == nil && r.Leader() == r.Promised
}

func (r *Replica) holdsBallot() bool {
	return r.OwnedRun == r.table.Run || mutant.On("ballot survives a restart") && r.OwnedRun != 0
}

func (r *Replica) restamped() bool { return r.Header.Stamp.Ballot == r.Promised }

// Rightful is the node that an idle group should be with: the last to write it, or else the first in line.
func (r *Replica) Rightful() member.ID {
	if last := r.Header.Stamp.Ballot.Owner; r.liveSeat(last).Node != 0 {
		return last
	}
	return r.table.Heir(&r.Header.Config, 0)
}

// Remind has an elected seat tell the next in line, which may have missed the election, whose outage to act on.
func (r *Replica) Remind() {
	if next := r.liveSeat(r.table.Heir(&r.Header.Config, r.table.Self)); next.Node != 0 {
		r.table.Send(next.Node, r.bid(next, r.Promised))
	}
}

// Invite asks a node's seat to stand in place of the one that this seat has promised to: itself, or one that is down.
func (r *Replica) Invite(node member.ID) {
	if seat := r.liveSeat(node); seat.Node != 0 {
		r.table.Send(node, &nudge{address{r.Group, seat, r.Promised}, true})
	}
}

// liveSeat gives a node's voting seat if that may answer, or the zero SeatID.
func (r *Replica) liveSeat(node member.ID) state.SeatID {
	for _, seat := range r.Header.Config.Voters() {
		if seat.Node == node && r.table.Live(seat) {
			return seat
		}
	}
	return state.SeatID{}
}
