package copies

import (
	"slices"

	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// A write with a caller's ID may run at another site too. If that run commits first, this one is skipped, and a pending write that it
// had overwritten here, its rival, comes back. So while the owner is in reach, a session that has seen the rival goes no further until
// the copy shows how that committed. Such calls wait here: one that was forwarded would never come back in a cut.
// See journal/reader-goes-back-beside-a-retried-put.md.

// awaitsRival reports whether it has kept a call whose session has seen a pending write, and would now see that replaced by such a write.
// A write takes its session past both, as if it had seen only the second. So a read waits even then, though a write can't afford to.
func (r *replica) awaitsRival(q *Request, shown uint64) bool {
	sp := r.site.spool
	seen := sp.seenBy(q)
	if !sp.pending(seen) || !r.mayPutOff(q) {
		return false
	}
	from := seen
	if !q.Writes && !mutant.On("a write takes its session past a rival") {
		from = 0
	}
	if sp.beforeOverwrite(seen, from, shown) == shown {
		return false
	}
	r.putOff(q, seen)
	return true
}

// shortOfRival gives the position that a call is shown. A read that has waited all it may stops short of such a write, if its session lets it.
func (r *replica) shortOfRival(q *Request, shown uint64) uint64 {
	sp := r.site.spool
	seen := sp.seenBy(q)
	if q.Writes || !sp.pending(seen) || !r.followsOwner() || mutant.On("a hasty read sees both of two rival writes") {
		return shown
	}
	return sp.beforeOverwrite(seen, seen, shown)
}

// beforeOverwrite gives how far the stream goes between two positions before a write replaces a rival that is no later than seen.
func (sp *spool) beforeOverwrite(seen, from, to uint64) uint64 {
	later := sp.after(from)
	for i := range later {
		if w := &later[i]; w.rival != 0 && w.rival <= seen && !mutant.On("a session sees both of two rival writes") {
			return min(w.Position-1, to)
		}
	}
	return to
}

// putsOff reports whether it has kept a write that may be the second run itself, and has a rival. Its run is then void.
func (r *replica) putsOff(q *Request, rival uint64) bool {
	if rival == 0 || !q.UsedID || q.follows != 0 || !r.mayPutOff(q) || mutant.On("a repeat overwrites a pending write") {
		return false
	}
	r.putOff(q, r.site.spool.last)
	return true
}

// putOff keeps a call until the copy shows a position.
func (r *replica) putOff(q *Request, position uint64) {
	q.follows = position
	r.site.spool.hurry()
	r.enqueue(q)
	r.renew(false) // which finds out whether the owner is in reach
}

// followsOwner reports whether the copy can be expected to show what commits.
func (r *replica) followsOwner() bool { return !r.ownerOutOfReach() && !r.unfed() }

func (r *replica) mayPutOff(q *Request) bool { return r.followsOwner() && !r.keeper.outwaited(q) }

func (r *replica) isPutOff(q *Request) bool { return r.site.spool.pending(q.follows) && r.mayPutOff(q) }

// pending reports whether the copy has yet to show a position.
func (sp *spool) pending(position uint64) bool {
	return len(sp.writes) > 0 && sp.writes[0].Position <= position
}

// seenBy gives the last position of this stream that a call's session names, or zero.
func (sp *spool) seenBy(q *Request) (position uint64) {
	for _, p := range q.Call.Past.Pending {
		if p.Stream == sp.Stream {
			position = max(position, p.At)
		}
	}
	return position
}

// rivalOf gives the position of the first pending write that a call's effects overwrite, and that another run of it might precede, or zero.
// The repeats of a first attempt bring its session and its order, so they follow the writes that those name.
func (r *replica) rivalOf(q *Request, effects []function.Effect) (rival uint64) {
	sp := r.site.spool
	if q.Call.ID.Minted() || !r.followsOwner() {
		return 0
	}
	latest, overwritten := r.extend(&r.site.latest, sp.last), map[string]bool{}
	for i := range effects {
		if e := &effects[i]; (e.Op == function.Put || e.Op == function.Delete) && latest.Wrote(e.Key) {
			overwritten[e.Key] = true
		}
	}
	if len(overwritten) == 0 {
		return 0
	}
	unseen, earlier := sp.writes, map[state.RequestID]bool{}
	follow := func(after []state.Earlier) {
		for _, e := range after {
			earlier[e.ID] = true
		}
	}
	if !q.UsedID {
		unseen = sp.after(sp.seenBy(q))
		follow(q.Call.Order.After)
	}
	for i := len(unseen) - 1; i >= 0; i-- {
		if w := &unseen[i]; earlier[w.ID] {
			follow(w.after)
		} else if slices.ContainsFunc(w.Effects, func(e function.Effect) bool { return overwritten[e.Key] && !actsOnCommit(e) }) {
			rival = w.Position
		}
	}
	return rival
}
