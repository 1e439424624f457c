package groups

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/copies"
	"tagalong/internal/node/core"
	"tagalong/internal/node/groups/failures"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

// cutShort seals a stream whose next write can't be merged. Those after it may rest on it, so all are kept,
// and the sessions that have seen them are told.
func (s *Server) cutShort(g *group, d *state.Draft, stream *state.Stream, p *copies.Push, cause string) {
	d.CutShort(stream, p.Writes, cause, s.Health.Time().UnixMilli(), func(w *state.Write, f *state.Failure) { s.logKept(g, w, f) })
	s.write(g, d, nil)
	s.pursueMigration(g, false)
}

// pushToSealed keeps the writes of a push that lie beyond the end of its stream.
func (s *Server) pushToSealed(g *group, c *route.Call, p *copies.Push) {
	d := g.Draft()
	through := d.KeepPastEnd(p.Stream, p.Nonce, p.Writes, s.Health.Time().UnixMilli(), func(w *state.Write, f *state.Failure) { s.logKept(g, w, f) })
	if len(d.Changes()) > 0 {
		s.write(g, d, nil)
	}
	// An owner that has been deposed may not know of a stream at all.
	a := s.answer(g)
	a.Result = wire.Encode(&copies.Pushed{Position: through, Sealed: true})
	s.replyAfterRead(g, c, core.Linearizable, a)
}

// keepsResend keeps a local write that has been sent again and can't run, since its client will let go of what may be the last copy.
// It reports whether the call is put off for that. The job and the refusal are what the present code makes of the call.
func (s *Server) keepsResend(g *group, c *route.Call, job *invoke.Job, refusal *route.Answer) bool {
	var cause string
	switch requests := &g.Header.Requests; {
	case len(c.Receipts) == 0 || requests.Taken(g.Keys(), c.ID) || !s.wasWrite(c):
		return false
	case refusal == nil && !job.Write || refusal != nil && refusal.Err.Code == call.NotFound:
		cause = "its method is no longer a write"
	case refusal == nil && requests.TooOld(g.Keys(), c.ID) && !state.PinsRecords(g.Keys(), c.Receipts[0].Stream):
		cause = "its site was out for so long that the group had to forget requests"
	default:
		return false
	}
	if !s.mayWrite(g, c) {
		return true
	}
	d, w := g.Draft(), &state.Write{
		ID: c.ID, Run: state.Run{Method: c.Method, Argument: c.Argument, Caller: c.Caller},
		Record: state.Record{Digest: state.Digest(c.Method, c.Argument), Player: c.Player(), Node: c.Entry, FunctionVersion: job.Version},
	}
	failure := d.KeepResend(c.Receipts, w, "its client sent it again, but "+cause, s.Health.Time().UnixMilli())
	if failure != nil {
		s.logKept(g, w, failure)
		s.write(g, d, func(bool) { s.serveNext(c) })
	}
	return failure != nil
}

// logKept takes the failure of a write that has just been kept, or nil.
func (s *Server) logKept(g *group, w *state.Write, failure *state.Failure) {
	if failure != nil {
		s.Failures.Report(g.Group, w.Run.Method, "a write at "+s.Links.Name(w.Record.Node), failure)
	}
}

func (g *group) draftRetry(w *state.Write) *state.Draft {
	d := g.Draft()
	d.DropUndone(w)
	return d
}

// retryKept runs a kept write's call afresh, under the present code and its own request ID. The owner must be free to write.
func (s *Server) retryKept(g *group, c *route.Call, k *state.Kept) {
	w := &k.Write
	switch d := g.draftRetry(w); {
	case d.Repeats(w):
		s.endRetry(g, c, k, d, nil)
		return
	case !w.HasCall():
		s.retryEffects(g, c, k)
		return
	}
	job, refusal := s.Invoker.Prepare(&route.Call{Group: g.Group, Method: w.Run.Method, Argument: w.Argument(), Caller: w.Run.Caller, MayWrite: true}, &g.Header)
	switch {
	case refusal != nil && refusal.Outcome != route.Final:
		s.Router.Answer(c, refusal)
	case refusal != nil:
		s.endRetry(g, c, k, nil, refusal.Err)
	case !job.Write:
		s.endRetry(g, c, k, nil, call.Errorf(call.BadRequest, "%q is no longer a write", job.Method))
	case !job.Outdated || s.migrate(g, c, job):
		job.MayStepAside = false
		job.Then = func(outcome function.Outcome) {
			if s.answerIfSwamped(c, &outcome) {
				return
			}
			d, now := g.draftRetry(w), s.Health.Time().UnixMilli()
			run := s.asRun(g, w, job, &outcome)
			run.Run.Now = max(job.Now.UnixMilli(), 0)
			if d.Merge(run, now); outcome.Observed != 0 {
				d.Reach(outcome.Observed, now)
			}
			s.endRetry(g, c, k, d, cmp.Or(outcome.Err, invoke.CheckSize(g.Group, &g.Header, &d.Header), invoke.CheckSends(g.Group, &g.Header, g.Keys(), outcome.Effects)))
		}
		s.run(g, c, job)
	}
}

// retryEffects is retryKept for a write of the first three releases, which stored no call.
func (s *Server) retryEffects(g *group, c *route.Call, k *state.Kept) {
	w, d := &k.Write, g.draftRetry(&k.Write)
	switch {
	case !s.Invoker.MigratedSince(g.Group, w):
		d.Merge(w, s.Health.Time().UnixMilli())
		s.endRetry(g, c, k, d, nil)
		return
	case state.MigratedTo(d, w.Record.FunctionVersion) == 0 || !s.Invoker.Crosses(g.Group, &d.Header, d, w):
		s.endRetry(g, c, k, nil, call.Errorf(call.Conflict, "it ran under the code from before a migration, and the values that it ran on are gone"))
		return
	}
	job, refusal := s.Invoker.PrepareLate(g.Group, &g.Header, g.Keys(), w)
	if refusal != nil {
		s.Router.Answer(c, refusal)
		return
	}
	if job.Outdated { // the migration can't be run by the old code, so a postponed one is waited for
		s.migrate(g, c, job)
		return
	}
	s.translate(g, c, job, []state.Write{*w}, func(t *translation) {
		switch _, kept := state.KeptNamed(g.Keys(), k.Name()); {
		case !kept:
			s.serveAgain(c)
		case t.doubt != "":
			s.endRetry(g, c, k, nil, call.Errorf(call.Conflict, "%s", t.doubt))
		case t.err != nil:
			s.endRetry(g, c, k, nil, t.err)
		default:
			d := g.draftRetry(w)
			t.merge(d)
			s.endRetry(g, c, k, d, nil)
		}
	})
}

// endRetry commits a draft that holds a kept write, or else the write's new failure.
func (s *Server) endRetry(g *group, c *route.Call, k *state.Kept, d *state.Draft, err *call.Error) {
	if err != nil {
		d = g.Draft()
		s.logKept(g, &k.Write, d.KeepAgain(k, failures.Cause(err), s.VersionOf(g.Group), s.Health.Time().UnixMilli()))
	} else {
		d.Unkeep(k)
	}
	s.commit(g, c, d, func(a *route.Answer) {
		a.Result, _ = json.Marshal(service.Reviewed{Count: 1}) // has nothing that could fail
	})
}

// describeEffects gives a line for each, from which an operator can make the changes by hand.
func describeEffects(effects []function.Effect) string {
	lines := make([]string, len(effects))
	for i, e := range effects {
		switch e.Op {
		case function.Put:
			lines[i] = fmt.Sprintf("put %q %q", e.Key, e.Value)
		case function.Delete:
			lines[i] = fmt.Sprintf("delete %q", e.Key)
		case function.Add, function.AddFor:
			lines[i] = fmt.Sprintf("add %q %d", e.Key, e.N)
		case function.Send:
			lines[i] = fmt.Sprintf("send %q %q %q", e.To, e.Method, e.Value)
		case function.SetTimer:
			lines[i] = fmt.Sprintf("timer %q %q %q every %d ms", e.Key, e.Method, e.Value, e.N)
		case function.CancelTimer:
			lines[i] = fmt.Sprintf("cancel %q", e.Key)
		}
		if e.At != 0 {
			lines[i] += " @" + time.UnixMilli(e.At).UTC().Format(time.RFC3339)
		}
	}
	return strings.Join(lines, "\n")
}
