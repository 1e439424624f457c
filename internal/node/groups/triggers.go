package groups

import (
	"fmt"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/catalog"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/groups/failures"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// A trigger is what makes a method run. All pass the stages of invoke, and differ only in these steps.
type trigger interface {
	// screen stops a call that can't be bound to its method now.
	screen(g *group, c *route.Call, now time.Time) verdict
	// checkSpent stops a write that has run before, or never may.
	checkSpent(g *group, c *route.Call, job *invoke.Job) verdict
	// checkRun stops a write whose code is at hand, but which may not run now.
	checkRun(g *group, c *route.Call) verdict
	// spend puts into a run's draft, ahead of its effects, what keeps it from running again.
	spend(d draft, c *route.Call, job *invoke.Job)
	// finish commits a staged draft, and answers whoever waits for that.
	finish(g *group, c *route.Call, d draft, job *invoke.Job, result []byte)
	// fail sees to a call whose method has failed, or can't run.
	fail(g *group, c *route.Call, job *invoke.Job, outcome function.Outcome)
}

func (s *Server) triggerOf(g *group, c *route.Call) trigger {
	switch {
	case c.Op == route.Deliver:
		return messageTrigger{s}
	case c.Op == route.Fire:
		return timerTrigger{s}
	case c.Op == route.Migrate:
		return migrationTrigger{s}
	case c.Op == route.Seat:
		return seatTrigger{s}
	case g.Header.Level == call.Causal:
		return causalTrigger{requestTrigger{s}}
	default:
		return requestTrigger{s}
	}
}

// requestTrigger is a client's call.
type requestTrigger struct{ *Server }

func (s requestTrigger) screen(g *group, c *route.Call, _ time.Time) verdict {
	c.Path &^= call.Stopped // an earlier try may have failed to commit
	// Nothing may depend on a root that rests on one disk.
	if c.Group == directory.Root && s.Repairs.RootIsShort() && !catalog.FormsCluster(c) {
		s.wait(g, c, forRootToGrow)
		return stop
	}
	return goOn
}

func (s requestTrigger) checkSpent(g *group, c *route.Call, job *invoke.Job) verdict {
	if v := s.checkRepeat(g, c, job.Method, job.Argument); v == stop {
		return stop
	}
	if v := s.checkOrder(g, c, job); v == stop {
		return stop
	}
	if c.Order.GivenUp {
		s.fence(g, c, givenUp(), 0)
		return stop
	}
	return goOn
}

func (s requestTrigger) checkRun(g *group, c *route.Call) verdict { return s.checkFeed(g, c) }

func (s requestTrigger) spend(d draft, c *route.Call, _ *invoke.Job) { s.addStops(d, c) }

func (s requestTrigger) finish(g *group, c *route.Call, d draft, job *invoke.Job, result []byte) {
	if c.ID != "" {
		d.Forget(s.Time.Now().UnixMilli())
		d.Record(c.ID, state.Record{
			Digest: state.Digest(job.Method, job.Argument), Player: c.Player(), Result: result,
			Node: s.Self, Epoch: d.Header.Epoch, Version: d.Header.Version, FunctionVersion: job.Version,
		})
	}
	s.commitRun(g, c, d, job, result)
}

// commitRun commits the draft of a run, whose result is its answer.
func (s *Server) commitRun(g *group, c *route.Call, d draft, job *invoke.Job, result []byte) {
	s.commit(g, c, d, func(a *route.Answer) { a.Result, a.Saved, a.FunctionVersion = result, call.SavedYes, job.Version })
	s.Moves.NoteCall(&g.moves, c)
}

func (s requestTrigger) fail(g *group, c *route.Call, job *invoke.Job, outcome function.Outcome) {
	if job.Write && (c.Order.Firm || c.Order.ProgramsID() && g.Header.Level != call.Causal) {
		s.fence(g, c, outcome.Err, outcome.Observed)
	} else {
		s.concludeRead(g, c, job, outcome, s.answer(g))
	}
}

// messageTrigger is an attempt at another group's message. Unless it is in a batch, its answer's Result is empty if it has run, and otherwise a state.Bounce.
type messageTrigger struct{ *Server }

func (s messageTrigger) screen(g *group, c *route.Call, _ time.Time) verdict {
	if state.MessagesHeld(g.Keys(), s.Time.Now().UnixMilli()) { // the sender's next wake sends it again
		s.Router.Answer(c, route.Refusal(call.Overloaded, "the messages of %q are held", g.Group))
		return stop
	}
	return goOn
}

func (s messageTrigger) checkSpent(g *group, c *route.Call, job *invoke.Job) verdict {
	if bounce, fixed := fixedOutcome(g.Keys(), c); fixed {
		a := s.answer(g)
		a.Result = outcomeOf(c, bounce)
		s.replyFromRecords(g, c, a)
		return stop
	}
	if c.OutboxMessage.OnlyThatVersion && c.FunctionVersion != job.Deployed {
		s.bounce(g, c, &state.Bounce{Version: job.Deployed})
		return stop
	}
	return goOn
}

func (s messageTrigger) checkRun(g *group, c *route.Call) verdict { return s.checkFeed(g, c) }

func (s messageTrigger) spend(d draft, c *route.Call, _ *invoke.Job) {
	d.FixOutcome(state.Group(c.Caller.ID), c.OutboxMessage.Number, false, s.Time.Now().UnixMilli())
}

func (s messageTrigger) finish(g *group, c *route.Call, d draft, _ *invoke.Job, _ []byte) {
	s.commitMessage(g, c, d)
}

func (s messageTrigger) fail(g *group, c *route.Call, job *invoke.Job, outcome function.Outcome) {
	s.bounce(g, c, &state.Bounce{Cause: failures.Cause(outcome.Err), Version: job.Deployed, Overran: outcome.Overran, Missing: outcome.Err.Code == call.NotFound})
}

// bounce makes sure that an attempt never runs, and then tells its sender.
func (s messageTrigger) bounce(g *group, c *route.Call, bounce *state.Bounce) {
	d := g.admitted(changeKeys)
	if !mutant.On("bounce is not recorded") {
		d.FixBounce(state.Group(c.Caller.ID), c.OutboxMessage.Number, bounce, s.Time.Now().UnixMilli())
	}
	s.commit(g, c, d, func(a *route.Answer) { a.Result = outcomeOf(c, bounce) })
}

// timerTrigger is a timer that has fallen due. One that can't run now stays due.
type timerTrigger struct{ *Server }

func (s timerTrigger) screen(g *group, c *route.Call, now time.Time) verdict {
	timer, ok := state.TimerNamed(g.Keys(), c.Caller.ID)
	if !ok || timer.Due() > now.UnixMilli() || g.running || s.isAboutToEnd(g) {
		return stop
	}
	c.Method, c.Argument, c.SkippedTicks = timer.Method, timer.Argument, mutant.Zero("skipped ticks go untold", timer.SkippedBy(now.UnixMilli()))
	return goOn
}

func (timerTrigger) checkSpent(*group, *route.Call, *invoke.Job) verdict { return goOn }

func (s timerTrigger) checkRun(g *group, c *route.Call) verdict { return s.checkFeed(g, c) }

func (s timerTrigger) spend(d draft, c *route.Call, job *invoke.Job) {
	timer, _ := state.TimerNamed(d, c.Caller.ID)
	timer.Skipped -= job.SkippedTicks
	if !mutant.On("timer outlives its firing") {
		d.Fire(timer, s.Invoker.Ended(job).UnixMilli())
	}
}

func (s timerTrigger) finish(g *group, c *route.Call, d draft, job *invoke.Job, result []byte) {
	s.commitRun(g, c, d, job, result)
}

func (s timerTrigger) fail(g *group, c *route.Call, job *invoke.Job, outcome function.Outcome) {
	d := g.admitted(changeKeys)
	timer, _ := state.TimerNamed(d, c.Caller.ID)
	failure := d.FailTimer(timer, failures.Cause(outcome.Err), job.Deployed, s.Time.Now().UnixMilli())
	s.Failures.Report(g.Group, timer.Method, fmt.Sprintf("the timer %q", timer.Name), failure)
	s.commit(g, c, d, nil)
	if job.Deployed < s.VersionOf(g.Group) {
		s.Failures.Check(g.Group)
	}
}

// migrationTrigger is the next step that a group lacks, once that group is used. Its call's FunctionVersion is that of an earlier hook, or zero.
type migrationTrigger struct{ *Server }

func (s migrationTrigger) screen(g *group, c *route.Call, _ time.Time) verdict {
	c.FunctionVersion = s.Invoker.NextHook(g.Group, &g.Header, g.Keys())
	return goOn
}

// It may have waited, or come back from a worker, while the group was migrated.
func (migrationTrigger) checkSpent(g *group, c *route.Call, job *invoke.Job) verdict {
	noneLeft := !job.Outdated || g.Header.MayOweHooks() && c.FunctionVersion == 0
	if noneLeft && !mutant.On("a migration runs again") {
		return stop
	}
	return goOn
}

// A full feed doesn't stop it, since reads wait for it too.
func (migrationTrigger) checkRun(*group, *route.Call) verdict { return goOn }

func (s migrationTrigger) spend(d draft, c *route.Call, _ *invoke.Job) {
	d.CutStreams("the group has since been migrated")
	d.EndMigration(c.FunctionVersion != 0)
}

func (s migrationTrigger) finish(g *group, c *route.Call, d draft, job *invoke.Job, result []byte) {
	g.migrating, d.Cause.Method = migrating{}, function.MigrateMethod
	s.commitRun(g, c, d, job, result)
}

func (s migrationTrigger) fail(g *group, _ *route.Call, job *invoke.Job, outcome function.Outcome) {
	s.noteFailedMigration(g, job, outcome.Err)
}
