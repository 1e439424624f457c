package copies

import (
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// A site that has lost its owner goes on reading its copy, with its sheet laid over that. So does one whose sheet the owner has yet to judge.

func (r *replica) serveAlone(q *Request) {
	k := r.keeper
	if q.Writes && !r.mayBeLocal(q) {
		r.refuse(q)
		return
	}
	if !q.Writes && !r.holds(&q.Call.Causal.Past) && !mutant.On("site ignores the token") {
		r.forward(q, call.SessionBehind)
		return
	}
	header, keys := r.shown()
	if now := k.Date(); now.Milli < q.Call.Causal.Past.EndsSeen().Milli && header.LacksEnds(&q.Call.Causal.Past, keys, now) {
		r.await(q)
		return
	}
	if mutant.On("a site prepares a call by its bare copy") {
		header = &r.Header
	}
	switch job, notYet := r.prepare(q, header); {
	case (notYet || k.Time.Awaited()) && !k.outwaited(q):
		r.enqueue(q)
	case q.Writes && job != nil && job.Write:
		r.writeLocally(q, job)
	case q.Writes:
		r.refuse(q)
	case job == nil || job.Write:
		r.forward(q, "")
	case q.Latest && header.Requests.Taken(keys, q.Call.ID), q.Call.UsedID && k.invoker.MayHaveWritten(job):
		r.refuse(q) // a read's answer would pass for a write's first result
	default:
		r.readAlone(q, job)
	}
}

// answerAlone begins an answer from all that the site shows.
func (r *replica) answerAlone(q *Request, job *invoke.Job) *route.Answer {
	header, keys := r.shown()
	a := r.answer(q, header, job)
	if now := r.keeper.Date(); header.MayShowEnded(keys, now.Milli) && r.keeper.Time.DoubtAlone() == "" {
		a.Token.Past.SeeEnds(now) // since no commit can
	} else if seen := q.Call.Causal.Past.EndsSeen(); seen.Milli != 0 && header.MayShowEnded(keys, seen.Milli) {
		a.Token.Past.SeeEnds(seen)
	}
	return a
}

func (r *replica) readAlone(q *Request, job *invoke.Job) {
	k := r.keeper
	job.Alone = true
	a := r.answerAlone(q, job)
	view := r.view()
	finish := func(outcome function.Outcome) {
		if r.dropped {
			q.Forward("")
			return
		}
		if a.Result, a.Shareable = outcome.Result, outcome.Shareable; outcome.Err != nil {
			a.Err = r.Header.Requests.ReadError(r, q.Call.ID, outcome.Err)
		}
		r.answerOnceSynced(q)
	}
	if outcome, finished := k.invoker.Try(job, view); finished {
		k.invoker.Release(job)
		finish(outcome)
	} else {
		k.invoker.Run(job, view, r.Slot, finish)
	}
}

// refuse takes a write that only the owner may run. If that plainly can't commit, the write stays here, so its caller knows where it stands.
func (r *replica) refuse(q *Request) {
	k := r.keeper
	switch {
	case r.Header.Config.Quorum(func(voter state.VoterID) bool { return k.Health.Up(voter.Node) }):
		r.forward(q, "")
	case !k.outwaited(q):
		r.enqueue(q)
	case r.inherited:
		q.Done(route.Refusal(call.NoQuorum, "%s has restarted, and takes no writes to %q until it reaches that group's replicas", k.Links.Name(k.Self), r.group))
	default:
		q.Done(route.Refusal(call.NoQuorum, "%s is cut off from most replicas of %q", k.Links.Name(k.Self), r.group))
	}
}
