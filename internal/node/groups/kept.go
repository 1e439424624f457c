package groups

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/groups/failures"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
)

// logKept takes the failure of a write that has just been kept, or nil.
func (s *Server) logKept(g *group, w *state.Write, failure *state.Failure) {
	if failure != nil {
		s.Failures.Report(g.Group, w.Run.Method, "a write at "+s.Links.Name(w.Record.Node), failure)
	}
}

func (g *group) draftRetry(w *state.Write) draft {
	d := g.admitted(changeKeys)
	d.DropUndone(w)
	return d
}

// retryKept runs a kept write's call afresh, under the present code and its own request ID. The call must have been admitted.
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
		s.endRetry(g, c, k, draft{}, refusal.Err)
	case !job.Write:
		s.endRetry(g, c, k, draft{}, call.Errorf(call.BadRequest, "%q is no longer a write", job.Method))
	case job.Outdated:
		s.migrate(g, c, job)
	default:
		job.MayStepAside = false
		job.Then = func(outcome function.Outcome) {
			if outcome.Err != nil && outcome.Err.Code == call.Overloaded && !outcome.Overran { // which is the node's own trouble
				s.Router.Answer(c, &route.Answer{Err: outcome.Err})
				return
			}
			d, now := g.draftRetry(w), s.Time.Now().UnixMilli()
			run := &state.Write{ID: w.ID, Effects: outcome.Effects, Record: w.Record, Run: state.Run{Method: w.Run.Method, Caller: w.Run.Caller, Now: job.Now.UnixMilli()}}
			run.Record.Node, run.Record.Epoch, run.Record.FunctionVersion, run.Record.Result = s.Self, g.Header.Epoch, job.Version, outcome.Result
			if d.Merge(run, now); outcome.Observed != 0 {
				d.Reach(outcome.Observed, now)
			}
			err := cmp.Or(outcome.Err, invoke.CheckSize(g.Group, &g.Header, &d.Header), invoke.CheckSends(g.Group, &g.Header, g.Keys(), outcome.Effects))
			if err != outcome.Err {
				s.Invoker.Overturn(job, err)
			}
			s.endRetry(g, c, k, d, err)
		}
		s.run(g, c, job)
	}
}

// retryEffects is retryKept for a write of the first three releases, which stored no call.
func (s *Server) retryEffects(g *group, c *route.Call, k *state.Kept) {
	if s.Invoker.MigratedSince(g.Group, &g.Header, &k.Write) {
		s.endRetry(g, c, k, draft{}, call.Errorf(call.Conflict, "it ran under the code from before a migration: make its changes by hand, and discard it"))
		return
	}
	d := g.draftRetry(&k.Write)
	d.Merge(&k.Write, s.Time.Now().UnixMilli())
	s.endRetry(g, c, k, d, nil)
}

// endRetry commits a draft that holds a kept write, or else the write's new failure.
func (s *Server) endRetry(g *group, c *route.Call, k *state.Kept, d draft, err *call.Error) {
	if err != nil {
		d = g.admitted(changeKeys)
		s.logKept(g, &k.Write, d.KeepAgain(k, failures.Cause(err), s.VersionOf(g.Group), s.Time.Now().UnixMilli()))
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
