package core

import (
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// An operator accepts a loss while all nodes are stopped, so every group then needs an election. Its winner's opening write takes the group
// into the new history. So no owner ever serves a state whose numbers a lost write may have used.

// predatesHistory is false of the platform's own groups, whose numbers no client sees.
func (r *Replica) predatesHistory() bool {
	return r.Header.Predates(r.table.History()) && !r.Group.System() && !mutant.On("a group counts on after an accepted loss")
}

// takeLeadInHistory is takeLead for an owner that follows no other of this run.
func (r *Replica) takeLeadInHistory(ballot state.Ballot, header state.Header) {
	if !r.predatesHistory() {
		r.takeLead(ballot, header, nil)
		return
	}
	t, d := r.table, state.NewDraft(header, r.Keys())
	d.Enter(t.History(), r.Group, t.Listener.EverFed(r.Group), t.LeapTime())
	r.takeLead(ballot, d.Header, d.Changes())
}
