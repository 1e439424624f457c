package copies

import (
	"cmp"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/version"
)

// The two occasions on which a site runs a write.
type occasion bool

const early, alone occasion = true, false

// run is a write that a site has run.
type run struct {
	job     *invoke.Job
	outcome function.Outcome
	when    occasion
	// How far the copy held the stream, and its age, when the run began.
	base uint64
	age  int64
}

// check holds a write against the group's records and its client's order, as far as the site knows them.
func (r *replica) check(q *Request) (*state.Record, *call.Error) {
	latest, _ := r.viewFor(true)
	record, err := latest.Header.Requests.Admit(latest, q.Call.ID, state.Digest(q.Call.Method, q.Call.Argument), q.Call.Player())
	if record == nil && err == nil {
		c := q.Call
		err = cmp.Or(latest.Header.Requests.CheckOrder(latest, c.ID, c.Player(), &c.Order), latest.Header.CheckWideFence(latest, c.ID, c.Player(), &c.Order, &c.Past))
	}
	return record, err
}

// hasRoom reports whether the site may pending log another write. The last to fit may pass the limit, but not by a result of the given size.
func (r *replica) hasRoom(result int) bool {
	k := r.keeper
	return r.site.pendingLog.bytes <= maxPendingLogBytes && (k.pendingLogBytes.Total() == 0 || k.pendingLogBytes.Total()+result <= k.limits.PendingLogBytes)
}

// write runs a write after all that are pending. A slow one holds back the next.
func (r *replica) write(q *Request, job *invoke.Job, when occasion) {
	iv, s := r.keeper.invoker, r.site
	job.Stream = s.pendingLog.Stream
	view, _ := r.viewFor(true)
	ran := &run{job: job, when: when, base: s.pendingLog.base(), age: r.Header.Requests.Age}
	if outcome, finished := iv.Try(job, view); finished {
		ran.outcome = outcome
		r.finishWrite(q, ran)
		iv.Release(job)
		return
	}
	s.running = true
	iv.Run(job, view, r.Slot, func(outcome function.Outcome) {
		if s.running, ran.outcome = false, outcome; r.site != s {
			q.Forward("")
			return
		}
		r.finishWrite(q, ran)
		r.serveQueued()
	})
}

func (r *replica) finishWrite(q *Request, ran *run) {
	switch q.Call.Dated = ran.job.Unwitnessed; {
	case q.Call.Dated:
		r.keepForWitnesses(q)
	case ran.when == early:
		r.finishEarly(q, ran)
	default:
		r.finishAlone(q, ran)
	}
}

// checkShare leaves it to the owner to fill a group. The copy doesn't show what the owner and the other sites are adding,
// so a site's early writes that have yet to commit may take only a part of the room that it sees.
func (r *replica) checkShare(when occasion, latest *state.Header) *call.Error {
	const parts = 16
	if when == early && latest.Bytes-r.Header.Bytes > max(call.MaxGroupBytes-r.Header.Bytes, 0)/parts {
		return call.Errorf(call.Overloaded, "only the owner of %q can tell whether the write fits", r.group)
	}
	return nil
}

// pendingLog adds a run to the site's stream, and completes its answer, unless it would pass a limit of the group.
func (r *replica) pendingLog(q *Request, ran *run) *call.Error {
	sp, a := r.site.pendingLog, &q.answer
	w := state.Write{Position: sp.last + 1, ID: q.Call.ID, Effects: ran.outcome.Effects, Run: ran.job.Logged(ran.base), Record: state.Record{
		Age: ran.age, Digest: state.Digest(q.Call.Method, q.Call.Argument), Player: q.Call.Player(),
		Node: r.keeper.Self, Epoch: a.Epoch, Version: a.Version + 1, FunctionVersion: ran.job.Version, Result: ran.outcome.Result,
	}}
	w.Run.Blind, w.Run.Local = ran.outcome.Blind, ran.when == alone && r.keeper.Links.Version() >= version.Third
	w.Run.Stops = q.Call.Order.AllStops()
	latest, _ := r.viewFor(true)
	w.NoteEndless(latest)
	var dated []uint32
	if ran.when == alone && ran.outcome.Observed != 0 {
		dated = newEnds(w.Effects, latest)
	}
	if len(dated) == 0 && mayRunAgain(&w) && !w.Run.Blind && !mutant.On("a write that set no end leaves with its time unchecked") {
		dated = []uint32{uint32(len(w.Effects))} // which stands for the effects of a second run
	}
	before := latest.Header
	latest.Merge(&w, 0)
	if err := cmp.Or(invoke.CheckSize(r.group, &before, &latest.Header), r.checkShare(ran.when, &latest.Header), invoke.CheckSends(r.group, &r.Header, r, w.Effects)); err != nil {
		r.latest = view{}
		return err
	}
	if sp.append(w, true, dated); len(dated) > 0 {
		sp.doubtEnds(r.keeper.Health.Time())
	}
	ends := a.Token.Past.EndsSeen()
	r.latest.through, a.Version, a.Result, a.Token.Past = w.Position, w.Record.Version, w.Record.Result, r.Header.Past()
	if a.Token.Past.Pending = []state.StreamPosition{r.last()}; ends.Milli != 0 {
		a.Token.Past.SeeEnds(ends)
	}
	return nil
}
