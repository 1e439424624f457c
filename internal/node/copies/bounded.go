package copies

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// A copy costs a renewal every second. It pays where reads are frequent, or where a trip to the owner would be late.
const (
	frequentRead = 4 * time.Second
	// keepRead is how long a copy outlasts its last read, wherever its owner is.
	keepRead = 10 * time.Second
	// passOverFor is how long a group that was given no copy is not asked about again.
	passOverFor = 5 * time.Minute
)

// reaches bound the copies that are kept only because their owners are far, and so the renewals that no read pays for.
// A read that goes beyond the first is likely to be late. One that goes beyond the second is late only if something else is too.
var reaches = [...]struct {
	roundTrip time.Duration
	copies    int
}{{11 * time.Millisecond, 96}, {7500 * time.Microsecond, 32}}

// roomForFar reports whether a copy is worth having for its owner's distance alone, and counts it if so.
func (k *Keeper) roomForFar(owner member.ID) bool {
	if owner == 0 {
		return false
	}
	for i, reach := range reaches {
		if k.RoundTrip(owner) > reach.roundTrip && k.unread[i] < reach.copies {
			k.unread[i]++
			return true
		}
	}
	return false
}

// note gives a group a time, in a map that is emptied when it is full.
func (k *Keeper) note(times map[state.Group]time.Duration, group state.Group, at time.Duration) {
	if len(times) >= k.limits.Copies {
		clear(times)
	}
	times[group] = at
}

// readAgain notes a read that went to another node, and reports whether the group's last was recent.
func (k *Keeper) readAgain(group state.Group) bool {
	last, seen := k.lastReads[group]
	k.note(k.lastReads, group, k.Now())
	return seen && k.Now()-last < frequentRead
}

// pays reports whether a bounded copy is still worth its renewals.
func (r *replica) pays() bool {
	k := r.keeper
	return k.Now() < r.readUntil || k.roomForFar(r.owner)
}

func (r *replica) serveBounded(q *Request) {
	k := r.keeper
	r.readUntil, r.wantedUntil = k.Now()+keepRead, k.Now()+keepUnused
	job, _ := k.invoker.Prepare(q.Call, &r.Header)
	if job == nil || job.Doubtful || job.Write || !r.fresh(k.MaxAge(job.Bound, q.Call.Sent)) && (!r.proved.valid || !mutant.On("proof never runs out")) {
		// No renewal would satisfy a caller whose own clock is far ahead.
		if !r.fresh(k.MaxAge(r.lifetime(), 0)) || job == nil || job.Doubtful {
			r.renew(false)
		}
		q.Forward(call.Stale)
		return
	}
	r.answer(q, &r.Header, job)
	if outcome, finished := k.invoker.Try(job, r); finished {
		k.invoker.Release(job)
		q.finishRead(outcome)
	} else {
		k.invoker.Run(job, state.NewDraft(r.Header, r), r.Slot, q.finishRead)
	}
}

func (q *Request) finishRead(outcome function.Outcome) {
	q.answer.Result, q.answer.Err = outcome.Result, outcome.Err
	q.Done(&q.answer)
}
