package core

import (
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/version"
)

// No ballot is lower than the first seat's, so it has nothing to ask the others. It must only never begin that round twice.
// Under a chosen name its disk sees to that, and so syncs first. Under a minted one, the round belongs to the run that the name
// was minted in, and later runs hold an election. So nothing has to be stored first, and the birth is an ordinary write.

func (r *Replica) leadFirstBallot() {
	t, first := r.table, r.Header
	if r.Promised != (state.Ballot{}) || !r.surveyed(&first.Config, first.Born) || !r.mayJoin(&first.Config) {
		return
	}
	minted := state.BornMinted(first.Born)
	if minted && t.Listener.MintedBeforeThisRun(r.Group) && !mutant.On("later run leads a minted name's first round") {
		return
	}
	r.takeLead(state.Ballot{Round: 1, Run: t.Run, Owner: t.Self}, first, nil)
	if minted && t.bearsInOneSync() {
		r.lead.synced = &first // the name holds it
	}
}

// bearsInOneSync is false while the node could go back to a release that lacks the rule above.
func (t *Table) bearsInOneSync() bool { return t.Links.Version() >= version.Second }
