package invoke

import (
	"cmp"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/liveness"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/turn"
)

// A run that depends on the time counts only if other clocks bear that time out. Every run passes this gate, at an owner, a copy or a site.
// It is dropped while the node is in doubt. If its caller's clock is no witness, its outcome is held, like a slow run's, until peers have answered.

// leap is how far the time may outrun the monotonic clock during a write's run.
const leap = 2 * time.Second

// timing is what the gate knows of a job.
type timing struct {
	sent    int64         // as in its call
	arrived time.Duration // likewise. It is zero if nobody has sent the call, since a freeze just before such a run is no worse than one just after
	wake    int64         // its group's
	mortal  bool          // its group has a life span, which has yet to be dated

	held *function.Outcome // of a run within the turn that awaits witnesses
}

type heldRun struct {
	job     *Job
	outcome function.Outcome
	done    func(function.Outcome)
}

// Untimely answers a call that needs the time at a node that doubts it.
func (iv *Invoker) Untimely(doubt liveness.Doubt) *route.Answer {
	a := route.NotNow(call.NoQuorum, "the call needs the time, and %s can't tell it: %s", iv.Links.Name(iv.Self), doubt)
	if doubt == liveness.NeedsOperator {
		a.Outcome = route.Final
	}
	return a
}

// gate drops an outcome if it must, and then sets the job's Dropped. It reports false if it can't tell yet.
func (iv *Invoker) gate(job *Job, outcome *function.Outcome) (decided bool) {
	observed := outcome.Observed != 0
	if job.Reruns != nil || !observed && job.wake == 0 && !job.mortal || mutant.On("a call runs by an unchecked clock") {
		return true
	}
	doubt := cmp.Or(iv.Health.TimeDoubt(), job.Doubt)
	switch {
	case doubt != "":
		if !observed && !iv.Health.MayHavePassed(job.wake) {
			return true
		}
	case !observed && !job.beginsLife():
		return true
	case job.Write && iv.Health.Time().Round(0).Sub(job.Now)-(iv.Now()-job.began) > leap && !mutant.On("a run outlasts a leap of the time"):
		doubt = liveness.Unchecked
	case iv.witnessed(job):
		return true
	case !iv.Health.LacksWitnesses(job.arrived):
		return false
	case job.Stream != 0 && iv.Health.CompareClock(job.sent, job.arrived) < 0: // a site that is cut off goes on
		return true
	default:
		doubt = liveness.Unchecked
	}
	job.Dropped = iv.Untimely(doubt)
	*outcome = function.Outcome{Err: job.Dropped.Err}
	return true
}

func (job *Job) beginsLife() bool {
	return job.mortal && job.Write && !mutant.On("a life span begins with no witness")
}

// witnessed needs no peers for a read, unless its caller is ahead: it stores no end.
func (iv *Invoker) witnessed(job *Job) bool {
	caller := iv.Health.CompareClock(job.sent, job.arrived)
	return caller == 0 || caller < 0 && !job.Write || iv.Health.BorneOut(job.sent, job.arrived) || mutant.On("a run needs no witness of its time")
}

// pass hands an outcome over once the gate has decided.
func (iv *Invoker) pass(run heldRun) {
	if iv.gate(run.job, &run.outcome) {
		iv.hand(run.job, run.outcome, run.done)
	} else {
		iv.held = append(iv.held, run)
	}
}

// ReviewHeld puts the held runs through the gate again.
func (iv *Invoker) ReviewHeld() {
	if len(iv.held) == 0 {
		return
	}
	iv.Later(func() {
		turn.Visit(&iv.held, func(run heldRun) bool {
			iv.pass(run)
			return false
		})
	})
}
