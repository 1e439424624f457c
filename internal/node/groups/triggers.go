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

// A trigger is what makes a method run. All take the one way through invoke and conclude, and differ only in these steps.
type trigger interface {
	// ready reports whether the call can be bound to its method now. If not, it has answered, kept or dropped the call.
	ready(g *group, c *route.Call, now time.Time) bool
	// answerIfSpent answers or drops a write that has run before or may not run, and reports whether it did.
	answerIfSpent(g *group, c *route.Call, job *invoke.Job) bool
	// spend puts into a run's write, ahead of its effects, what keeps it from running again.
	spend(d *state.Draft, c *route.Call, job *invoke.Job)
	// fail sees to a call whose method has failed, or can't run.
	fail(g *group, c *route.Call, job *invoke.Job, outcome function.Outcome)
}

func (s *Server) triggerOf(c *route.Call) trigger {
	switch c.Op {
	case route.Deliver:
		return messageTrigger{s}
	case route.Fire:
		return timerTrigger{s}
	case route.Migrate:
		return migrationTrigger{s}
	default:
		return requestTrigger{s}
	}
}

// requestTrigger is a client's call. Its record, which holds its result, is made last.
type requestTrigger struct{ *Server }

func (s requestTrigger) ready(g *group, c *route.Call, _ time.Time) bool {
	c.Path &^= call.Stopped // an earlier try may have failed to commit
	// Nothing may depend on a root that rests on one disk.
	if c.Group == directory.Root && s.Repairs.RootIsShort() && !catalog.FormsCluster(c) {
		s.wait(g, c, forRootToGrow)
		return false
	}
	return g.Header.Level != call.Causal || mutant.On("owner ignores the token") || s.meetsPast(g, c) && s.followsSite(g, c)
}

func (s requestTrigger) answerIfSpent(g *group, c *route.Call, job *invoke.Job) bool {
	return !s.runsThoughExpired(g, c, job) && s.answerRepeat(g, c, job.Method, job.Argument) || s.answerUnlessInTurn(g, c, job)
}

func (s requestTrigger) spend(d *state.Draft, c *route.Call, _ *invoke.Job) { s.stop(d, c) }

func (s requestTrigger) fail(g *group, c *route.Call, job *invoke.Job, outcome function.Outcome) {
	if job.Write && (c.Order.Firm || c.Order.ProgramsID() && g.Header.Level != call.Causal) {
		s.fence(g, c, outcome.Err, outcome.Observed)
	} else {
		s.concludeRead(g, c, job, outcome, s.answer(g))
	}
}

// messageTrigger is an attempt at another group's message. Unless it is in a batch, its answer's Result is empty if it has run, and otherwise a state.Bounce.
type messageTrigger struct{ *Server }

func (s messageTrigger) ready(g *group, c *route.Call, _ time.Time) bool {
	held := state.MessagesHeld(g.Keys(), s.Health.Time().UnixMilli())
	if held { // the sender's next wake sends it again
		s.Router.Answer(c, route.Refusal(call.Overloaded, "the messages of %q are held", g.Group))
	}
	return !held
}

func (s messageTrigger) answerIfSpent(g *group, c *route.Call, job *invoke.Job) bool {
	if bounce, fixed := fixedOutcome(g.Keys(), c); fixed {
		a := s.answer(g)
		a.Result = outcomeOf(c, bounce)
		s.replyFromRecords(g, c, a)
		return true
	}
	if c.OutboxMessage.OnlyThatVersion && c.FunctionVersion != job.Deployed {
		s.bounce(g, c, &state.Bounce{Version: job.Deployed})
		return true
	}
	return false
}

func (s messageTrigger) spend(d *state.Draft, c *route.Call, _ *invoke.Job) {
	d.FixOutcome(state.Group(c.Caller.ID), c.OutboxMessage.Number, false, s.Health.Time().UnixMilli())
}

func (s messageTrigger) fail(g *group, c *route.Call, job *invoke.Job, outcome function.Outcome) {
	s.bounce(g, c, &state.Bounce{Cause: failures.Cause(outcome.Err), Version: job.Deployed, Overran: outcome.Overran, Missing: outcome.Err.Code == call.NotFound})
}

// bounce makes sure that an attempt never runs, and then tells its sender.
func (s messageTrigger) bounce(g *group, c *route.Call, bounce *state.Bounce) {
	d := g.Draft()
	if !mutant.On("bounce is not recorded") {
		d.FixBounce(state.Group(c.Caller.ID), c.OutboxMessage.Number, bounce, s.Health.Time().UnixMilli())
	}
	s.commit(g, c, d, func(a *route.Answer) { a.Result = outcomeOf(c, bounce) })
}

// timerTrigger is a timer that has fallen due. One that can't run now stays due.
type timerTrigger struct{ *Server }

func (s timerTrigger) ready(g *group, c *route.Call, now time.Time) bool {
	timer, ok := state.TimerNamed(g.Keys(), c.Caller.ID)
	if !ok || timer.Due() > now.UnixMilli() || g.running || s.isAboutToEnd(g) {
		return false
	}
	c.Method, c.Argument, c.SkippedTicks = timer.Method, timer.Argument, mutant.Zero("skipped ticks go untold", timer.SkippedBy(now.UnixMilli()))
	return true
}

func (timerTrigger) answerIfSpent(*group, *route.Call, *invoke.Job) bool { return false }

func (s timerTrigger) spend(d *state.Draft, c *route.Call, job *invoke.Job) {
	timer, _ := state.TimerNamed(d, c.Caller.ID)
	if timer.Skipped -= job.SkippedTicks; !mutant.On("timer outlives its firing") {
		d.Fire(timer, s.Invoker.Ended(job).UnixMilli())
	}
}

func (s timerTrigger) fail(g *group, c *route.Call, job *invoke.Job, outcome function.Outcome) {
	d := g.Draft()
	timer, _ := state.TimerNamed(d, c.Caller.ID)
	failure := d.FailTimer(timer, failures.Cause(outcome.Err), job.Deployed, s.Health.Time().UnixMilli())
	s.Failures.Report(g.Group, timer.Method, fmt.Sprintf("the timer %q", timer.Name), failure)
	if s.commit(g, c, d, nil); job.Deployed < s.VersionOf(g.Group) {
		s.Failures.Check(g.Group)
	}
}

// migrationTrigger is the next step that a group lacks, once that group is used. Its call's FunctionVersion is that of an earlier hook, or zero.
type migrationTrigger struct{ *Server }

func (s migrationTrigger) ready(g *group, c *route.Call, _ time.Time) bool {
	c.FunctionVersion = s.Invoker.NextHook(g.Group, &g.Header, g.Keys())
	return true
}

// It may have waited, or come back from a worker, while the group was migrated.
func (migrationTrigger) answerIfSpent(g *group, c *route.Call, job *invoke.Job) bool {
	noneLeft := !job.Outdated || g.Header.MayOweHooks() && c.FunctionVersion == 0
	return noneLeft && !mutant.On("a migration runs again")
}

func (s migrationTrigger) spend(d *state.Draft, c *route.Call, _ *invoke.Job) {
	d.CutStreams("the group has since been migrated")
	d.EndMigration(c.FunctionVersion != 0)
}

func (s migrationTrigger) fail(g *group, _ *route.Call, job *invoke.Job, outcome function.Outcome) {
	s.noteFailedMigration(g, job, outcome.Err)
}
