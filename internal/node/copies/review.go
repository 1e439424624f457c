package copies

import (
	"tagalong/internal/call"
	"tagalong/internal/node/turn"
)

const (
	reviewPace     = 3 * turn.Tick
	reviewedAtOnce = 128 // unless one is renewed
)

// beginReview goes through the copies, as a chore, to renew or drop them. A busy node takes longer, and begins no other meanwhile.
func (k *Keeper) beginReview() {
	if k.Now() < k.reviewAt || k.unreviewed > 0 {
		return
	}
	k.reviewAt, k.unreviewed = k.Now()+reviewPace, k.inOrder.Len()
	k.unread.Add(-k.unread.Own()) // they are counted afresh
	if k.unreviewed > 0 {
		k.BeginChore("", k.reviewSome)
	}
}

func (k *Keeper) reviewSome() (more bool) {
	now, wall, keeps, draining := k.Now(), k.Time.Now().UnixNano(), k.places.KeepsCopies(), k.Draining()
	for range min(k.unreviewed, reviewedAtOnce) {
		r := k.inOrder.PopFront()
		k.unreviewed--
		k.NoteVisit()
		if !r.dropped && (now > r.wantedUntil || !keeps || r.level == call.Bounded && !r.pays()) && !r.needed(draining) {
			r.drop()
		}
		if r.dropped {
			continue
		}
		if k.inOrder.PushBack(r); !r.renewing && r.renewalIsDue(wall) {
			r.renew(true)
			break
		}
	}
	return k.unreviewed > 0
}

// needed is true of a causal copy that can't be fetched again, which is all that its callers have.
func (r *replica) needed(draining bool) bool {
	s := r.keeper.sheets[r.group]
	return r.listed || s != nil && !s.awaitsCopy() || r.level == call.Causal && r.Header.Exists() && r.ownerOutOfReach() && !draining
}
