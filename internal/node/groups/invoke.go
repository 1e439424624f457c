package groups

import (
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/groups/feed"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// invoke runs a client's call, a message, a timer or a migration on the owner's newest state.
//
// What a request has already done doesn't depend on the present code. So a write is first held against the group's records
// and its client's order, and only then against the function's methods and its migration.
func (s *Server) invoke(g *group, c *route.Call) {
	if c.Credential.Name != "" && s.TokenEnded != nil && s.TokenEnded(c.Credential) {
		s.Router.Answer(c, route.Refusal(call.Unauthenticated, "the token is refused: it has been rotated or removed"))
		return
	}
	by, now := s.triggerOf(c), s.timeOf(g)
	if !by.ready(g, c, now) || s.awaitsWitnesses(g, c) {
		return
	}
	job, refusal := s.Invoker.Prepare(c, &g.Header)
	if refusal != nil && refusal.Outcome != route.Final {
		s.Router.Answer(c, refusal)
		s.Moves.LeaveIfUnloadable(&g.moves)
		return
	}
	if refusal != nil {
		job = &invoke.Job{Version: s.VersionOf(g.Group), Deployed: s.VersionOf(g.Group)}
		job.Method, job.Argument, job.Write = c.Method, c.Argument, c.MayWrite && !c.Order.Read
	}
	reads := !job.Write && !s.wantsFence(c) && c.Op == route.Invoke && !g.Header.Requests.Taken(g.Keys(), c.ID) && !feed.Writes(c.Group, c.Method)
	switch {
	case !reads && (!s.mayWrite(g, c) || by.answerIfSpent(g, c, job)):
	case refusal != nil:
		s.refuse(g, c, job, function.Outcome{Err: refusal.Err})
	case job.Outdated && c.Op != route.Migrate && !mutant.On("no migration"):
		s.migrate(g, c, job)
	case reads && c.Watch > 0 && s.Now()-c.Arrived < c.Watch && !watchedSheet(c):
		s.serveWatch(g, c, job)
	case reads && s.joinRead(g, c):
		s.Invoker.Release(job)
	case job.Write && s.answerIfExpired(g, c):
	case job.Write && c.Op != route.Migrate && s.answerIfFeedIsFull(g, c):
	default:
		job.Now, job.SkippedTicks = now, c.SkippedTicks
		s.run(g, c, job)
	}
}

func (s *Server) run(g *group, c *route.Call, job *invoke.Job) {
	if outcome, finished := s.try(g, job); finished {
		s.conclude(g, c, job, outcome)
		s.Invoker.Release(job)
	} else {
		s.runSlowly(g, c, job)
	}
}

// refuse is the way out for every call that fails, whether its method has run or can't. A write must have passed the checks of invoke.
func (s *Server) refuse(g *group, c *route.Call, job *invoke.Job, outcome function.Outcome) {
	if outcome.Err.Code == call.Overloaded && c.Op != route.Migrate { // which is the node's own trouble, and says nothing of the group
		s.Router.Answer(c, &route.Answer{Err: outcome.Err})
	} else {
		s.triggerOf(c).fail(g, c, job, outcome)
	}
}

// answerRepeat answers a request that has run before or is too old to run, and reports whether it did.
func (s *Server) answerRepeat(g *group, c *route.Call, method string, argument []byte) bool {
	if c.ID == "" || mutant.On("request IDs are ignored") {
		return false
	}
	record, err := g.Header.Requests.Admit(g.Keys(), c.ID, state.Digest(method, argument), c.Player())
	if record == nil && err == nil {
		return false
	}
	if record != nil {
		s.storeStops(g, c)
	}
	a := s.answer(g)
	if record != nil {
		invoke.Repeat(a, record)
	}
	a.Err = err
	s.replyFromRecords(g, c, a)
	return true
}

func (s *Server) concludeRead(g *group, c *route.Call, job *invoke.Job, outcome function.Outcome, a *route.Answer) {
	if job.Dropped != nil {
		s.Router.Answer(c, new(*job.Dropped))
		return
	}
	if !s.keepTime(g, c, job, outcome.Observed) {
		return
	}
	if job.MeetsEnds { // its session must name the state that has that time
		a.Token.Past = g.Header.Past()
	}
	a.Result, a.Err, a.Shareable, a.FunctionVersion = outcome.Result, outcome.Err, outcome.Shareable, job.Version
	if !job.Write && a.Err != nil {
		a.Err = g.Header.Requests.Excuse(g.Keys(), c.ID, a.Err)
	}
	s.replyAfterRead(g, c, s.freshnessFor(g, c, job), a)
	if outcome.Err == nil {
		s.Moves.NoteCall(&g.moves, c)
	}
}

// conclude commits a run's effects, or answers without.
func (s *Server) conclude(g *group, c *route.Call, job *invoke.Job, outcome function.Outcome) {
	if job.Dropped != nil {
		if c.Dated = job.Unwitnessed; !s.awaitsWitnesses(g, c) {
			s.Router.Answer(c, job.Dropped)
		}
		return
	}
	if job.Then != nil {
		job.Then(outcome)
		return
	}
	// No caller waits who could give up, so work that takes too long would start again for ever unless that counted as its failure.
	if outcome.Overran && c.Op != route.Invoke {
		outcome.Err = &call.Error{Code: call.FunctionError, Detail: outcome.Err.Detail}
	}
	if outcome.Err != nil {
		s.refuse(g, c, job, outcome)
		return
	}
	if c.Op == route.Invoke && len(outcome.Effects) == 0 && !job.Write {
		s.concludeRead(g, c, job, outcome, s.answer(g))
		return
	}
	now := s.Health.Time().UnixMilli()
	d := g.Draft()
	s.feeder.Leap(g.Replica, d)
	if s.triggerOf(c).spend(d, c, job); outcome.Observed != 0 {
		d.Reach(outcome.Observed, now)
	}
	if g.Header.Level == call.Causal && !s.stamp(g, c, job, d, &outcome) {
		return
	}
	d.ApplyAsOf(outcome.Effects, job.Now.UnixMilli(), now)
	if s.answerUnlessFits(g, c, job, d, outcome.Effects) {
		return
	}
	if err := s.checkRoom(state.Size(d.Changes()) + len(outcome.Result)); err != nil && c.Op == route.Invoke {
		s.refuse(g, c, job, function.Outcome{Err: err})
		return
	}
	d.Header.Version++
	d.Header.FunctionVersion, d.Header.Unmigrated, d.Cause = job.Version, job.Unmigrated, state.Cause{Method: job.Method, Caller: c.Caller}
	if c.Op == route.Migrate {
		g.migrating, d.Cause.Method = migrating{}, function.MigrateMethod
	}
	if c.Op == route.Deliver {
		s.commitMessage(g, c, d)
		return
	}
	if c.ID != "" {
		d.Forget(now)
		d.Record(c.ID, state.Record{
			Digest: state.Digest(job.Method, job.Argument), Player: c.Player(), Result: outcome.Result,
			Node: s.Self, Epoch: d.Header.Epoch, Version: d.Header.Version, FunctionVersion: job.Version,
		})
	}
	s.commit(g, c, d, func(a *route.Answer) {
		a.Result, a.Saved, a.FunctionVersion = outcome.Result, call.SavedYes, job.Version
	})
	s.Moves.NoteCall(&g.moves, c)
}
