package copies

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// keepsBack reports whether it has kept or refused a write to a copy of an earlier run, which has no stream to put it in.
// Forwarded in a cut, the write would wait out its timeout, and leave its caller in doubt.
func (r *replica) keepsBack(q *Request) bool {
	k := r.keeper
	untried := r.answeredAsk == 0 && !r.ownerOutOfReach()
	cutOff := r.ownerOutOfReach() && !slices.ContainsFunc(r.Header.Config.Voters(), func(v state.SeatID) bool { return k.Health.Up(v.Node) })
	switch {
	case r.dropped || !untried && !cutOff || untried && k.outwaited(q):
		return false
	case k.outwaited(q):
		a := route.Refusal(call.NoQuorum, "%s has restarted, and takes no writes to %q until it reaches that group's replicas", k.Links.Name(k.Self), r.group)
		a.Err.MaybeApplied = q.UsedID // an earlier attempt may have run
		q.Done(a)
		return true
	case untried:
		r.renew(false)
	}
	r.awaitOpening(k.Now(), func() { r.serveCausal(q) })
	return true
}

// serveUnopened takes a call for a causal copy that has no stream. If the owner is out of reach, the copy can still be read.
func (r *replica) serveUnopened(q *Request) {
	k := r.keeper
	untried := r.answeredAsk == 0 && !r.ownerOutOfReach() // as just after a restart
	if r.dropped || q.Writes || !r.Header.Exists() || !untried && !r.ownerOutOfReach() || q.UsedID && r.Header.Requests.Taken(r, q.Call.ID) {
		q.Forward("")
		return
	}
	if untried && !k.outwaited(q) {
		r.renew(false)
		if r.opens() {
			r.awaitOpening(q.arrived+q.longestWait()+1, func() { r.serveCausal(q) })
		} else {
			q.Forward("")
		}
		return
	}
	if !r.meets(&q.Call.Past, state.Position{}) {
		q.Forward(call.SessionBehind)
		return
	}
	job, waits := r.prepare(q, &r.Header)
	if waits {
		return
	}
	if job == nil || job.Write {
		q.Forward("")
		return
	}
	a := r.answer(q, &r.Header, job)
	finish := func(outcome function.Outcome) {
		a.Result, a.Err, a.Shareable = outcome.Result, r.Header.Requests.Excuse(r, q.Call.ID, outcome.Err), outcome.Shareable
		q.Done(a)
	}
	if outcome, finished := k.invoker.Try(job, r); finished {
		finish(outcome)
	} else {
		k.invoker.Run(job, state.NewDraft(r.Header, r), r.Slot, finish)
	}
}
