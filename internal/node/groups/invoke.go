package groups

import (
	"cmp"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/catalog"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// invoke runs a client's call, a letter, a timer or a migration on the owner's newest state.
//
// What a request has already done doesn't depend on the present code. So a write is first held against the group's records
// and its client's order, and only then against the function's methods and its migration.
func (s *Server) invoke(g *group, c *route.Call) {
	if s.doubtsClock(g) {
		s.wait(g, c, forClock)
		return
	}
	var skippedTicks int64
	now := s.timeOf(g)
	if c.Op == route.Fire {
		timer, ok := state.TimerNamed(g.Keys(), c.Caller.ID)
		if !ok || timer.Due() > now.UnixMilli() || g.running {
			return
		}
		c.Method, c.Argument, skippedTicks = timer.Method, timer.Argument, mutant.Zero("skipped ticks go untold", timer.SkippedBy(now.UnixMilli()))
	}
	if g.Header.Level == call.Causal && !mutant.On("owner ignores the token") && !(s.meetsPast(g, c) && s.followsSite(g, c)) {
		return
	}
	// Nothing may depend on a root that rests on one disk.
	if c.Group == directory.Root && s.rootIsShort() && !catalog.FormsCluster(c) {
		s.wait(g, c, forRootToGrow)
		return
	}
	if c.Op == route.Deliver && state.LettersHeld(g.Keys(), s.Health.Time().UnixMilli()) {
		s.router.Answer(c, route.Refusal(call.Overloaded, "the messages of %q are held", g.Group)) // the sender's next wake sends it again
		return
	}
	job, refusal := s.invoker.Prepare(c, &g.Header)
	if refusal != nil && refusal.Outcome != route.Final {
		s.router.Answer(c, refusal)
		s.leaveIfUnloadable(g)
		return
	}
	if refusal != nil {
		job = &invoke.Job{Version: s.versionOf(g.Group), Deployed: s.versionOf(g.Group)}
		job.Method, job.Argument, job.Write = c.Method, c.Argument, c.MayWrite && !c.Order.Read
		// A site may have run it under the earlier code, and have yet to bring it.
		refusal.Err.MaybeApplied = job.Write && g.Header.Level == call.Causal && !c.ID.Minted() && len(state.Streams(g.Keys())) > 0
	}
	// It has waited, or comes back from a worker, and the group has been migrated meanwhile, or has opened a stream.
	if c.Op == route.Migrate && (!job.Outdated && !mutant.On("a migration runs again") || len(g.streamsInTheWay()) > 0) {
		return
	}
	reads := !job.Write && c.Op == route.Invoke && !g.Header.Requests.Taken(g.Keys(), c.ID)
	switch {
	case !reads && (!s.mayWrite(g, c) || s.answerRepeat(g, c, job) || s.answerUnlessInTurn(g, c)):
	case refusal != nil:
		s.refuse(g, c, job, function.Outcome{Err: refusal.Err})
	case job.Outdated && c.Op != route.Migrate && !mutant.On("no migration") && !s.migrate(g, c, job):
	case reads && c.Watch > 0 && s.Now()-c.Arrived < c.Watch:
		s.serveWatch(g, c, job)
	case reads && s.joinRead(g, c):
		s.invoker.Release(job)
	case job.Write && s.answerIfExpired(g, c):
	default:
		job.Now, job.SkippedTicks = now, skippedTicks
		s.run(g, c, job)
	}
}

func (s *Server) run(g *group, c *route.Call, job *invoke.Job) {
	if outcome, finished := s.try(g, job); finished {
		s.conclude(g, c, job, outcome)
		s.invoker.Release(job)
	} else {
		s.runSlowly(g, c, job)
	}
}

// refuse is the way out for every call that fails, whether its method has run or can't. A write must have passed the checks of invoke.
func (s *Server) refuse(g *group, c *route.Call, job *invoke.Job, outcome function.Outcome) {
	switch err := outcome.Err; {
	case c.Op == route.Migrate:
		s.noteFailedMigration(g, job, err)
	case err.Code == call.Overloaded: // which is the node's own trouble, and says nothing of the group
		s.router.Answer(c, &route.Answer{Err: err})
	case c.Op == route.Deliver && job.Version < job.Deployed: // the new code may take it, so it keeps its place until that can run
		s.putOffLetter(g, c)
	case c.Op == route.Deliver, c.Op == route.Fire:
		s.fail(g, c, job.Deployed, err, outcome.Overran)
	case c.Order.Firm && job.Write:
		s.fence(g, c, err, outcome.Observed)
	default:
		s.concludeRead(g, c, job, outcome, s.answer(g))
	}
}

// answerRepeat answers a write that has run before or may not run, and reports whether it did.
func (s *Server) answerRepeat(g *group, c *route.Call, job *invoke.Job) bool {
	var a *route.Answer
	switch {
	case c.Op == route.Deliver:
		return s.answerOldAttempt(g, c, job.Deployed)
	case c.ID == "", mutant.On("request IDs are ignored"):
		return false
	default:
		record, err := g.Header.Requests.Admit(g.Keys(), c.ID, state.Digest(job.Method, job.Argument), c.Player())
		if record == nil && err == nil {
			return false
		}
		if a = s.answer(g); record != nil {
			invoke.Repeat(a, record)
		}
		a.Err = err
	}
	s.replyAfterRead(g, c, core.Committed, a)
	return true
}

// runSlowly runs a call beside the node, on a snapshot. A write holds back the group's other writes.
func (s *Server) runSlowly(g *group, c *route.Call, job *invoke.Job) {
	writes := job.Write || c.Op != route.Invoke
	began, a := g.Header, s.answer(g)
	run := &slowRead{[]*route.Call{c}, began.Base}
	if writes {
		g.running, g.runningAt = true, job.Now
	} else {
		g.slowReads = append(g.slowReads, run)
	}
	g.Pins++
	if job.Aside == 0 { // or it is back before its entry would ask again
		s.hold(c, min(c.Patience, call.DefaultTimeout))
	}
	void := func() bool {
		deposed := !g.Owns() || g.Header.Stamp.Ballot != began.Stamp.Ballot
		overtaken := g.Header.Base != began.Base || g.Header.Deleted
		return deposed || writes && overtaken
	}
	done := func(outcome function.Outcome) {
		g.Pins--
		g.running = g.running && !writes
		g.slowReads = slices.DeleteFunc(g.slowReads, func(r *slowRead) bool { return r == run })
		switch {
		case mutant.On("slow write outlives its ballot") && writes && g.Owns():
			s.conclude(g, c, job, outcome)
		case void():
			for _, attempt := range run.attempts {
				s.serveAgain(attempt)
			}
		case writes:
			s.conclude(g, c, job, outcome)
		default:
			for _, attempt := range run.attempts {
				s.concludeRead(g, attempt, job, outcome, new(*a))
			}
		}
		s.endRun(g)
		// Timers and calls take turns, so that neither starves the other.
		if c.Op == route.Fire && !g.running {
			s.resume(g)
		}
		if g.overdue && !g.running && g.Owns() {
			// A timer that found no room is still due, and waits for the next wake.
			if g.overdue = false; outcome.Err != nil && outcome.Err.Code == call.Overloaded {
				s.tend(g)
			} else {
				s.runDue(g)
			}
		}
		if !g.running {
			s.resume(g)
		}
	}
	if c.Op == route.Fire && len(c.Argument) > smallTimerBytes {
		s.runLargeTimer(g, c, job, void, done)
	} else {
		s.invoker.Run(job, g.Draft().ViewFor(job.Reruns), g.Slot, done)
	}
}

func (s *Server) concludeRead(g *group, c *route.Call, job *invoke.Job, outcome function.Outcome, a *route.Answer) {
	if !s.keepTime(g, c, job, outcome.Observed) {
		return
	}
	a.Result, a.Err, a.Shareable, a.FunctionVersion = outcome.Result, outcome.Err, outcome.Shareable, job.Version
	if !job.Write && a.Err != nil {
		a.Err = g.Header.Requests.Excuse(g.Keys(), c.ID, a.Err)
	}
	freshness := core.Linearizable
	if g.Header.Level == call.Causal || g.ConfirmedBy(&c.ReadAck) || mutant.On("bounded owner reads unconfirmed") && g.Header.Level == call.Bounded && !job.Write {
		freshness = core.Committed
	} else if g.Header.Level == call.Bounded && !job.Write && !job.MeetsEnds && (!c.Latest || mutant.On("a deposed owner refuses a repeat")) {
		freshness = core.Freshness(s.Health.MaxAge(job.Bound, c.Sent))
	}
	s.replyAfterRead(g, c, freshness, a)
	if outcome.Err == nil {
		s.noteCall(g, c)
	}
}

// conclude commits a run's effects, or answers without.
func (s *Server) conclude(g *group, c *route.Call, job *invoke.Job, outcome function.Outcome) {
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
	d := s.draftFor(g, c, job, outcome.Observed)
	d.Apply(outcome.Effects, now)
	if s.awaitsExpiry(g, c, job, d, now) {
		return
	}
	if err := cmp.Or(invoke.CheckSize(g.Group, &g.Header, &d.Header), invoke.CheckSends(g.Group, &g.Header, g.Keys(), outcome.Effects)); err != nil {
		s.refuse(g, c, job, function.Outcome{Err: err})
		return
	}
	if err := s.checkRoom(state.Size(d.Changes()) + len(outcome.Result)); err != nil && c.Op == route.Invoke {
		s.refuse(g, c, job, function.Outcome{Err: err})
		return
	}
	if c.Op == route.Migrate {
		g.migrating, g.closing = migrating{}, closing{}
	}
	d.Header.Version++
	d.Header.FunctionVersion = job.Version
	if c.Op == route.Deliver {
		outcome.Result = nil // see post
	}
	if c.ID != "" {
		d.Forget(now)
		d.Record(c.ID, state.Record{
			Digest: state.Digest(job.Method, job.Argument), Player: c.Player(), Result: outcome.Result, Origin: d.OriginOf(outcome.Effects),
			Node: s.Self, Epoch: d.Header.Epoch, Version: d.Header.Version, FunctionVersion: job.Version,
		})
	}
	s.commit(g, c, d, func(a *route.Answer) {
		a.Result, a.Saved, a.FunctionVersion, a.Blind = outcome.Result, call.SavedYes, job.Version, outcome.Blind
	})
	s.noteCall(g, c)
}

// draftFor begins a call's write. A letter or a timer is used up by its run.
func (s *Server) draftFor(g *group, c *route.Call, job *invoke.Job, observed int64) *state.Draft {
	d := g.Draft()
	if c.Op == route.Migrate || d.Header.FunctionVersion == 0 {
		d.KeepFormer(job.Version)
	}
	switch c.Op {
	case route.Migrate:
		if d.Header.Postponed { // the retries after the deploy have run the old code
			d.Retry(func(f state.Failed) bool { return f.Timer != nil }, s.Health.Time().UnixMilli())
		}
		d.EndMigration()
	case route.Deliver:
		d.FixOutcome(state.Group(c.Caller.ID), c.Count, false, s.Health.Time().UnixMilli())
	case route.Fire:
		timer, _ := state.TimerNamed(d, c.Caller.ID)
		if timer.Skipped -= job.SkippedTicks; !mutant.On("timer outlives its firing") {
			d.Fire(timer, s.invoker.Ended(job).UnixMilli())
		}
	}
	if observed != 0 {
		d.Reach(observed, s.Health.Time().UnixMilli())
	}
	return d
}
