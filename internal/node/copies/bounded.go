package copies

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// A copy costs a renewal every second. It pays where reads are frequent, or where a trip to the owner would be late.
const (
	farRoundTrip = 9500 * time.Microsecond
	frequentRead = 4 * time.Second
	// keepRead is how long a copy outlasts its last read, wherever its owner is.
	keepRead = 10 * time.Second
	// maxUnread bounds a node's copies that are kept only because their owners are far, and so the renewals that no read pays for.
	maxUnread = 128
)

// roomForFar reports whether a copy is worth having for its owner's distance alone, and counts it if so.
// It is renewed some forty times for each read, which on noisy hosts makes more calls late than it saves.
func (k *Keeper) roomForFar(owner member.ID) bool {
	room := float64(k.unread.Total()) < maxUnread*(1-k.Health.Noise()) && owner != 0 && k.Health.RoundTrip(owner) > farRoundTrip
	if room {
		k.unread.Add(1)
	}
	return room
}

// readAgain notes a read that went to another node, and reports whether the group's last was recent.
func (k *Keeper) readAgain(group state.Group) bool {
	last, seen := k.lastReads[group]
	if len(k.lastReads) >= k.limits.Copies {
		clear(k.lastReads)
	}
	k.lastReads[group] = k.Now()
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
	behind := r.newestCatalog > k.Links.CatalogVersion() // what it lacks may have lowered the bound
	if job == nil || job.Doubtful || job.Write || behind || !r.fresh(k.Time.MaxAge(job.Bound, q.Call.Sent)) && (!r.proved.valid || !mutant.On("proof never runs out")) {
		// No renewal would satisfy a caller whose own clock is far ahead.
		if !r.fresh(k.Time.MaxAge(r.lifetime(), 0)) || job == nil || job.Doubtful {
			r.renew(false)
		}
		q.Forward(call.Stale)
		return
	}
	r.answer(q, &r.Header, job)
	job.Now = k.timeOf(&r.Header)
	if now := job.Now.UnixMilli(); r.Header.Wake != 0 && r.Header.Wake <= now && !mutant.On("copy ends a key that may have been renewed") {
		r.serveBesideEnds(q, job, &state.EndWatch{Keys: r, Now: now})
	} else if outcome, finished := k.invoker.Try(job, r); finished {
		k.invoker.Release(job)
		q.finishRead(outcome)
	} else {
		k.invoker.Run(job, state.NewDraft(r.Header, r), r.Slot, q.finishRead)
	}
}

// serveBesideEnds runs a read on a copy in which some key may have ended. The owner may have renewed that in time,
// and then the group was never without it. So only the owner can answer a read that meets one.
func (r *replica) serveBesideEnds(q *Request, job *invoke.Job, keys *state.EndWatch) {
	iv := r.keeper.invoker
	finish := func(outcome function.Outcome) {
		if keys.Met {
			q.Forward(call.Stale)
		} else {
			q.finishRead(outcome)
		}
	}
	switch outcome, finished := iv.Try(job, keys); {
	case finished:
		finish(outcome)
	case iv.Indexes.Serves(r.Slot): // it may be slow only to build an index, which passes by most keys
		iv.Run(job, state.NewDraft(r.Header, r), r.Slot, finish)
	default:
		q.Forward(call.Stale)
	}
}

func (q *Request) finishRead(outcome function.Outcome) {
	if outcome.Err != nil && outcome.Err.Code == call.NoQuorum { // it needs the time, which the owner may have
		q.Forward("")
		return
	}
	q.answer.Result, q.answer.Err = outcome.Result, outcome.Err
	q.Done(&q.answer)
}
