package copies

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

const (
	// overdueAfter is how long beyond its round trip an owner may be silent before its site asks whether it is still there.
	overdueAfter = 100 * time.Millisecond
	doubtEvery   = 250 * time.Millisecond
)

// answered is the latest state from which a site's node has passed on an owner's answer.
type answered struct{ born, seq uint64 }

// forward sends a call to the owner. If the site loses the owner meanwhile, it takes back a read, or a write that may be portable:
// should that reach the owner too, both runs have one stamp.
func (r *replica) forward(q *Request, why call.Code) {
	q.Call.Causal.Copied = r.copied()
	q.forwarded, q.Recallable = r.keeper.Now(), !r.ownerOutOfReach() && !mutant.On("a forwarded call never comes back")
	if q.Writes && q.Recallable {
		q.Recallable = r.mayBeLocal(q) && !mutant.On("a forwarded write never comes back")
	}
	q.Forward(why)
}

// Copied gives the Seq from which an answer must update this node's site of a group, or zero.
func (k *Keeper) Copied(group state.Group) uint64 {
	if r := k.copies[group]; r != nil && r.level == call.Causal {
		return r.copied()
	}
	return 0
}

func (r *replica) copied() uint64 {
	return mutant.Zero("an answer's update follows the last one sent", r.Header.Base.Seq)
}

// Recalls is asked each tick about a Recallable request that the owner has yet to answer. It reports whether the site would serve it now.
func (k *Keeper) Recalls(q *Request) bool {
	r := k.copies[q.Call.Group]
	if r == nil {
		return false
	}
	r.doubtOwner(q.forwarded)
	return r.ownerOutOfReach()
}

// doubtOwner asks for a quorum's word if something has awaited the owner for too long. A site's own renewals are seconds apart.
func (r *replica) doubtOwner(since time.Duration) {
	if k := r.keeper; k.Now()-since > overdueAfter+k.Health.RoundTrip(r.owner) && k.Now()-r.askedAt > doubtEvery {
		r.doubted = true
		r.renew(false)
	}
}

func (r *replica) ownerOutOfReach() bool { return r.unreachable || r.keeper.Health.Isolated() }

// hear learns from an owner's answer to a causal call, which the node is about to pass on.
func (r *replica) hear(a *route.Answer) {
	if past := &a.Token.Past; past.Born != r.answered.born || past.Seq > r.answered.seq {
		r.answered = answered{past.Born, past.Seq}
	}
}
