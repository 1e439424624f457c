package copies

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/version"
)

// A site that has lost its owner goes on reading, and shows its pending writes. If its function declares local writes it runs those too,
// and answers "local": the owner may order another run of the same request first.

const (
	// A write is first left to its client, which may have a better way round, unless the node has long heard from no other.
	leftToClient = 12 * turn.Tick
	aloneAfter   = time.Second
)

func (r *replica) serveAlone(q *Request) {
	k := r.keeper
	if q.Writes && r.takesLocalWrites() && (r.site.running || k.Swamped()) {
		r.await(q)
		return
	}
	// Only the owner can put such writes into the copy's terms.
	if r.holdsLateWrites() && !mutant.On("site lays old code's writes over migrated state") {
		r.forward(q, call.SessionBehind)
		return
	}
	view, shown := r.viewFor(q.Writes)
	if !r.holds(&q.Call.Past, shown) && !mutant.On("site ignores the token") {
		r.forward(q, call.SessionBehind)
		return
	}
	if now := k.Date(); now.Milli < q.Call.Past.EndsSeen().Milli && view.Header.LacksEnds(&q.Call.Past, view, now) {
		r.await(q)
		return
	}
	job, notYet := r.prepare(q, &view.Header)
	if (notYet || k.Health.AwaitsTime()) && !k.outwaited(q) {
		r.enqueue(q)
		return
	}
	if job == nil || job.Write && !q.Writes {
		r.forward(q, "")
		return
	}
	job.Alone = true
	a := r.answer(q, &view.Header, job)
	if pending := r.pending(); len(pending) > 0 && pending[0].Position <= shown.At && !mutant.On("token omits pending writes") {
		a.Token.Past.Pending = []state.StreamPosition{shown}
	}
	if now := k.Date(); view.Header.MayShowEnded(view, now.Milli) && k.Health.TimeDoubtAlone() == "" && k.Links.Version() >= version.Third {
		a.Token.Past.SeeEnds(now) // since no commit can
	}
	switch {
	case (job.Write || q.UsedID && view.Header.Requests.Taken(view, q.Call.ID) || q.Call.UsedID && k.invoker.MayHaveWritten(job)) && !r.admit(q):
	case job.Write:
		r.write(q, job, alone)
	case q.Call.UsedID && k.invoker.MayHaveWritten(job) && !mutant.On("a site with local writes answers a former write as a read"):
		r.refuse(q) // a read's answer isn't marked local, so it would pass for the first result
	default:
		r.readAlone(q, job, view)
	}
}

func (r *replica) readAlone(q *Request, job *invoke.Job, view *state.Draft) {
	iv, s := r.keeper.invoker, r.site
	finish := func(outcome function.Outcome) {
		if r.dropped || q.Writes && r.site != s {
			q.Forward("")
			return
		}
		if q.answer.Result, q.answer.Shareable = outcome.Result, outcome.Shareable; outcome.Err != nil {
			q.answer.Err = r.Header.Requests.Excuse(r, q.Call.ID, outcome.Err)
		}
		r.show(q)
	}
	if outcome, finished := iv.Try(job, view); finished {
		iv.Release(job)
		finish(outcome)
	} else {
		iv.Run(job, view, r.Slot, finish)
	}
}

// savesLocally reports whether the function lets writes be acknowledged, and shown, while they are on one disk.
func (r *replica) savesLocally() bool {
	d := r.keeper.invoker.Catalog.Current(r.group.Public().Function)
	return d != nil && d.Manifest.LocalWrites || mutant.On("every function saves locally")
}

func (r *replica) takesLocalWrites() bool { return r.site.takesWrites() && r.savesLocally() }

// admit answers or keeps a write that may not run now, and reports whether it may.
func (r *replica) admit(q *Request) bool {
	record, err := r.check(q)
	switch {
	case record != nil && !r.site.open() && !mutant.On("a site with no stream answers a repeat"):
		q.Call.Tainted = true
		r.refuse(q) // only an open stream keeps the group from being deleted or restored meanwhile
	case record != nil:
		r.repeat(q, record)
	case err != nil && err.Code == call.RequestExpired && (q.Call.ID.Minted() || len(q.Call.Receipts) > 0):
		r.forward(q, "")
	case (err == nil || err.Code == call.OutOfTurn) && r.putsOff(q):
		r.enqueue(q)
	case err != nil:
		q.answer.Err = err
		r.show(q)
	case !r.takesLocalWrites():
		r.refuse(q)
	case !r.hasRoom(0):
		r.refuseFull(q)
	default:
		return true
	}
	return false
}

func (r *replica) repeat(q *Request, record *state.Record) {
	switch invoke.Repeat(&q.answer, record); {
	case len(r.pending()) == 0:
		q.Done(&q.answer)
	case r.savesLocally():
		r.save(q, call.SavedLocal)
	default:
		r.save(q, call.SavedYes)
	}
}

// putsOff reports whether it is too soon to run a write here. Those that were forwarded before it come back first.
func (r *replica) putsOff(q *Request) bool {
	k := r.keeper
	if !r.takesLocalWrites() || k.outwaited(q) || !r.ownerOutOfReach() {
		return false
	}
	recalling := k.Now() < r.site.recallsUntil+turn.Tick && !q.recalled
	return recalling || k.Now()-q.arrived < leftToClient && k.Health.IsolatedFor() < aloneAfter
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
		a := route.Refusal(call.NoQuorum, "%s has restarted, and takes no writes to %q until it reaches that group's replicas", k.Links.Name(k.Self), r.group)
		a.Err.MaybeApplied = q.UsedID // an earlier attempt may have run
		q.Done(a)
	default:
		q.Done(route.Refusal(call.NoQuorum, "%s is cut off from most replicas of %q", k.Links.Name(k.Self), r.group))
	}
}

func (r *replica) refuseFull(q *Request) {
	q.answer.Result, q.answer.Err = nil, call.Errorf(call.Overloaded, "this node holds as many uncommitted writes as it may")
	r.show(q)
}

// finishAlone adds a run to the pending log, or refuses its call. Room is asked for again, since many may begin before any has shown its size.
func (r *replica) finishAlone(q *Request, run *run) {
	if run.outcome.Err == nil && !r.hasRoom(0) {
		r.refuseFull(q)
		return
	}
	if q.answer.Err = run.outcome.Err; q.answer.Err == nil {
		q.answer.Err = r.pendingLog(q, run)
	}
	// The copy's lack of a record proves nothing: an earlier attempt may have run on the other side of the cut.
	if err := q.answer.Err; err != nil && err.Code == call.FunctionError && q.UsedID && !q.Call.Order.ProgramsID() && !mutant.On("a site denies a write that it may have missed") {
		q.Call.Tainted = true
	}
	switch {
	case q.answer.Err != nil:
		r.show(q)
	case mutant.On("a write that ran in a cut counts as saved"):
		r.save(q, call.SavedYes)
	default:
		r.save(q, call.SavedLocal)
	}
}

// show answers a call that changed nothing, once what it saw is as safe as the function asks.
func (r *replica) show(q *Request) {
	// Another site may have run an earlier attempt, and only the owner can call that off.
	if a := &q.answer; a.Err != nil && a.Err.Code != call.OutOfTurn && q.Call.Order.GivenUp && !mutant.On("site refuses a given-up write by itself") {
		r.forward(q, "")
	} else if !q.Writes || len(r.pending()) == 0 {
		q.Done(a)
	} else {
		r.save(q, 0)
	}
}
