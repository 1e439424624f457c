package core

import (
	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// No ballot is lower than the first voter's, so it has nothing to ask the others. It must only never begin that round twice.
// Under a chosen name its disk sees to that, and so syncs first. Under a minted one, the round belongs to the run that the name
// was minted in, and later runs hold an election. So nothing has to be stored first, and the birth is an ordinary write.

func (r *Replica) leadFirstBallot() {
	t, first := r.table, r.Header
	if r.Promised != (state.Ballot{}) || !r.surveyed(&first.Config, first.Born) || !r.mayJoin(&first.Config) {
		return
	}
	if state.BornMinted(first.Born) && t.Listener.MintedBeforeThisRun(r.Group) && !mutant.On("later run leads a minted name's first round") {
		return
	}
	r.takeLeadInHistory(state.Ballot{Round: r.firstRound(), Run: t.Run, Owner: t.Self}, first)
	if r.newborn() {
		r.lead.synced = &first // the name holds it
	}
}

// unlisted reports whether the directory may never have heard of a group.
func unlisted(h *state.Header) bool { return h.Published == 0 && state.BornMinted(h.Born) }

// newborn is true of a voter that is unsettled only because it is unlisted, and whose fellows should take a write that it has yet to sync.
func (r *Replica) newborn() bool {
	t, h := r.table, &r.Header
	return unlisted(h) && h.Config.Number == 1 && r.MintedUnder == 1 && h.Config.Has(r.ID) && !h.Deleted && t.Listener.MayBearUnlisted(r.Group)
}

// outdatedBirth reports whether an update could begin a group here that its sender has forgotten, after both have said that the name is unused.
// If the sender is still there, it will send the update again, synced.
func (t *Table) outdatedBirth(from frames.Sender, u *update) bool {
	if u.Bare || !unlisted(&u.Header) || u.Durable <= from.Mark() || t.Listener.MayBearUnlisted(u.Group) {
		return false
	}
	r := t.Get(u.Group)
	return (r == nil || r.Header.Born != u.Header.Born) && !mutant.On("unsynced birth is taken after a lapse")
}
