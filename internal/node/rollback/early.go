package rollback

import "tagalong/internal/node/state"

// EarlyPromises gives the groups in which this node has been told of a promise that its voter's disk may still lack.
// It reads what the hub changes, so it is for a lane that hears of a verdict, and not for one in its turn.
func (v *View) EarlyPromises() map[state.Group]bool {
	groups := map[state.Group]bool{}
	note := func(w *UnconfirmedWrite) {
		if w.Position.Seq == 0 {
			groups[w.Group] = true
		}
	}
	for i := range v.unconfirmedWrites {
		note(&v.unconfirmedWrites[i].UnconfirmedWrite)
	}
	for _, p := range v.guard.peers.All {
		for _, w := range v.guard.unconfirmedOn(p) {
			note(&w)
		}
	}
	return groups
}
