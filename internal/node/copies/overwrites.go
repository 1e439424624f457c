package copies

import (
	"slices"

	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// A write whose ID may have been used may have run at another site too. If that run commits first, this one is skipped,
// and a pending write that it had overwritten here comes back. So it overwrites only what has committed, while the owner is in reach.
// See journal/reader-goes-back-beside-a-retried-put.md.

// putsOff reports whether it has kept or forwarded such a write, whose run is then void.
func (r *replica) putsOff(q *Request, effects []function.Effect) bool {
	sp := r.site.spool
	if !q.UsedID || !r.mayPutOff(q) || !sp.writesAnyOf(effects) || mutant.On("a repeat overwrites a pending write") {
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

// writesAnyOf reports whether a pending write has a key that some effects put or delete.
func (sp *spool) writesAnyOf(effects []function.Effect) bool {
	overwritten := map[string]bool{}
	for i := range effects {
		if e := &effects[i]; e.Op == function.Put || e.Op == function.Delete {
			overwritten[e.Key] = true
		}
	}
	return len(overwritten) > 0 && slices.ContainsFunc(sp.writes, func(w spooled) bool {
		return slices.ContainsFunc(w.Effects, func(e function.Effect) bool { return overwritten[e.Key] && !actsOnCommit(e) })
	})
}
