package copies

import (
	"slices"

	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// A write with a caller's ID may run at another site too. If that run commits first, this one is skipped, and a pending write
// that it had overwritten here comes back. So while the owner is in reach, it overwrites only what all its runs must follow.
// See journal/reader-goes-back-beside-a-retried-put.md.

// putsOff reports whether it has kept or forwarded such a write, whose run is then void.
func (r *replica) putsOff(q *Request, effects []function.Effect) bool {
	sp := r.site.spool
	if q.Call.ID.Minted() || !r.mayPutOff(q) || !r.overwritesUnseen(q, effects) || mutant.On("a repeat overwrites a pending write") {
		return false
	}
	if q.follows == 0 {
		q.follows = sp.last
		sp.hurry()
		r.enqueue(q)
		r.renew(false) // which finds out whether the owner is in reach
		return true
	}
	// The key is in demand, and the owner has just been heard from.
	q.Call.Past = r.Header.Past()
	q.Call.Past.Pending = []state.Position{{Stream: sp.Stream, At: sp.last}}
	q.Forward("")
	return true
}

func (r *replica) mayPutOff(q *Request) bool { return !r.ownerOutOfReach() && !r.keeper.outwaited(q) }

// isPutOff reports whether a write still waits for the copy to show those before it.
func (r *replica) isPutOff(q *Request) bool {
	pending := r.site.spool.writes
	return len(pending) > 0 && pending[0].Position <= q.follows && r.mayPutOff(q)
}

// overwritesUnseen reports whether a call's effects put or delete a key of a pending write that another run of the call might precede.
// The repeats of a first attempt bring its session and its order, so they follow the writes that those name.
func (r *replica) overwritesUnseen(q *Request, effects []function.Effect) bool {
	sp := r.site.spool
	latest := r.extend(&r.site.latest, sp.last)
	overwritten := map[string]bool{}
	for i := range effects {
		if e := &effects[i]; (e.Op == function.Put || e.Op == function.Delete) && latest.Wrote(e.Key) {
			overwritten[e.Key] = true
		}
	}
	if key := r.keeper.Overlooked; key != nil && !q.UsedID {
		delete(overwritten, *key)
	}
	if len(overwritten) == 0 || !q.UsedID && mutant.On("a first attempt overwrites another's pending write") {
		return false
	}
	unseen, earlier := sp.writes, map[state.RequestID]bool{}
	follow := func(after []state.Earlier) {
		for _, e := range after {
			earlier[e.ID] = true
		}
	}
	if !q.UsedID {
		follow(q.Call.Order.After)
		if i := slices.IndexFunc(q.Call.Past.Pending, func(p state.Position) bool { return p.Stream == sp.Stream }); i >= 0 {
			unseen = sp.after(q.Call.Past.Pending[i].At)
		}
	}
	for i := len(unseen) - 1; i >= 0; i-- {
		if w := &unseen[i]; earlier[w.ID] {
			follow(w.after)
		} else if slices.ContainsFunc(w.Effects, func(e function.Effect) bool { return overwritten[e.Key] && !actsOnCommit(e) }) {
			return true
		}
	}
	return false
}
