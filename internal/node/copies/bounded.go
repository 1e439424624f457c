package copies

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// A copy costs a renewal every second. It pays where reads are frequent, or where a trip to the owner and its quorum would be late.
const (
	farRoundTrip = 7500 * time.Microsecond
	frequentRead = 10 * time.Second
)

func (k *Keeper) far(owner member.ID) bool { return owner != 0 && k.RoundTrip(owner) > farRoundTrip }

// worthKeeping says for how long to keep a new copy of a bounded group, if at all.
func (k *Keeper) worthKeeping(group state.Group, owner member.ID, approach bool) time.Duration {
	if k.far(owner) {
		return keepUnused
	}
	if approach || owner == k.Self {
		return 0
	}
	last, seen := k.lastReads[group]
	if len(k.lastReads) >= k.limits.Copies {
		clear(k.lastReads)
	}
	if k.lastReads[group] = k.Now(); seen && k.Now()-last < frequentRead {
		return frequentRead
	}
	return 0
}

func (r *replica) serveBounded(q *Request) {
	k := r.keeper
	keep := frequentRead
	if k.far(r.Header.Stamp.Ballot.Owner) {
		keep = keepUnused
	}
	r.wantedUntil = max(r.wantedUntil, k.Now()+keep)
	job, _ := k.invoker.Prepare(q.Call, &r.Header)
	if job == nil || job.Outdated || job.Write || !r.fresh(job.Bound) && (!r.proved.valid || !mutant.On("proof never runs out")) {
		r.renew(false)
		q.Forward(call.Stale)
		return
	}
	a, keys := r.answer(&r.Header, job), r.Slot.In(k.Disk)
	finish := func(outcome function.Outcome) {
		a.Result, a.Err = outcome.Result, outcome.Err
		q.Done(a)
	}
	if outcome, finished := k.invoker.Try(job, keys); finished {
		finish(outcome)
	} else {
		k.invoker.Run(job, state.NewDraft(r.Header, keys), r.Slot, finish)
	}
}
