package invoke

import (
	"cmp"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node/clustertime"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// A run that depends on the time counts only if other clocks bear that time out. Every run passes this gate, at an owner, a copy or a site.
// It is dropped while the node is in doubt. Otherwise a write waits until peers have answered, and so does a read whose caller is ahead.
// A client's write then runs again, so that its group's other writes needn't wait. Any other outcome is held, like a slow run's.
// A portable write waits for nobody: it takes its dates from its ID, so a second run by a better time would store just the same.

// leap is how far the time may outrun the monotonic clock during a write's run.
const leap = 2 * time.Second

// timing is what the gate knows of a job.
type timing struct {
	entry   member.ID     // as in its call
	sent    int64         // likewise
	arrived time.Duration // likewise. It is zero if nobody has sent the call, since a freeze just before such a run is no worse than one just after
	wake    int64         // its group's
	mortal  bool          // its group has a life span, which has yet to be dated
	yields  bool          // if it writes, it gives up its turn while it awaits corroboration
	causal  *route.Call   // its call, if that writes to a causal group and begins no era, whose barriers go by the time

	generation uint64            // of the time, when Now was read
	held       *function.Outcome // of a run within the turn that awaits corroboration
}

const callerIsAhead clustertime.Doubt = "it is cut off, and the caller's time is over 10 s ahead of its own"

// Untimely answers a call that needs the time at a node that doubts it.
func (iv *Invoker) Untimely(doubt clustertime.Doubt) *route.Answer {
	a := route.NotNow(call.NoQuorum, "the call needs the time, and %s can't tell it: %s", iv.Links.Name(iv.Self), doubt)
	if doubt == clustertime.NeedsOperator {
		a.Outcome = route.Final
	}
	return a
}

// timeDoubt says why the node's time won't do for a job just now, if it won't.
func (iv *Invoker) timeDoubt(job *Job) clustertime.Doubt {
	if job.Alone {
		return iv.Time.DoubtAlone()
	}
	return iv.Time.Doubt()
}

// gate drops an outcome if it must, and then sets the job's Dropped. It reports false if it can't tell yet.
func (iv *Invoker) gate(job *Job, outcome *function.Outcome) (decided bool) {
	observed := outcome.Observed != 0
	if job.Alone && job.Write { // it counts only if it is portable, and then takes its dates from its ID
		return true
	}
	if !observed && job.wake == 0 && !job.mortal || mutant.On("a call runs by an unchecked clock") {
		return true
	}
	doubt := cmp.Or(iv.timeDoubt(job), job.Doubt)
	if job.generation != iv.Time.Generation() && !mutant.On("a run outlasts an accepted jump") {
		doubt = cmp.Or(doubt, clustertime.Unchecked)
	}
	switch {
	case doubt != "":
		if !observed && !iv.Time.MayHavePassed(job.wake) {
			return true
		}
	case !observed && !job.beginsLife():
		return true
	case job.Write && iv.Time.Now().Round(0).Sub(job.Now)-(iv.Now()-job.began) > leap && !mutant.On("a run outlasts a leap of the time"):
		doubt = clustertime.Unchecked
	case iv.datedByID(job, outcome), iv.corroborated(job):
		return true
	case !iv.Time.LacksCorroborators(job.arrived):
		if !job.yields || !job.Write || mutant.On("a write keeps its group's turn while it awaits corroboration") {
			return false
		}
		doubt, job.Uncorroborated = clustertime.Unchecked, true
	case !job.Alone:
		doubt = clustertime.Unchecked
	case iv.Time.FarAhead(job.sent, job.arrived) && !mutant.On("a cut-off site goes on however far its caller is ahead"):
		doubt = callerIsAhead
	default: // a site that is cut off goes on
		return true
	}
	job.Dropped = iv.Untimely(doubt)
	*outcome = function.Outcome{Err: job.Dropped.Err}
	return true
}

func (job *Job) beginsLife() bool {
	return job.mortal && job.Write && !mutant.On("a life span begins with no corroboration")
}

// datedByID reports whether the node's time decides nothing about a write. It may if the ID is far from it, which can be a cause to refuse.
func (iv *Invoker) datedByID(job *Job, outcome *function.Outcome) bool {
	if job.causal == nil || job.beginsLife() && !mutant.On("a portable write begins a life span with no corroboration") {
		return false
	}
	request := iv.RequestOf(job.causal, job)
	date, _ := request.Date()
	return request.Prefix != "" && (request.Portable(outcome) || mutant.On("any write of a local key is dated by its ID")) &&
		(iv.Time.CompareClock(date, job.arrived) == 0 || mutant.On("a frozen node judges an ID by itself"))
}

// corroborated needs no peers for a read, unless its caller is ahead: it stores no end. A cut-off site may have none, and makes do with its caller.
func (iv *Invoker) corroborated(job *Job) bool {
	caller := iv.Time.CompareClock(job.sent, job.arrived)
	return caller <= 0 && !job.Write || caller == 0 && job.Alone || iv.Time.BorneOut(job.entry, job.sent, job.arrived) ||
		mutant.On("a run needs no corroboration of its time")
}

// AwaitsCorroboration reports whether it is too soon to run a write again that was Uncorroborated.
func (iv *Invoker) AwaitsCorroboration(c *route.Call) bool {
	return c.Dated && !iv.Time.BorneOut(c.Entry, c.Sent, c.Arrived) && !iv.Time.LacksCorroborators(c.Arrived)
}

// Follows reports whether a client has ordered a call after another.
func Follows(c, earlier *route.Call) bool {
	return c.Caller == earlier.Caller && slices.ContainsFunc(c.Order.After, func(e state.Earlier) bool { return e.ID == earlier.ID }) &&
		!mutant.On("a write passes its client's last, which awaits corroboration")
}

// pass hands an outcome over once the gate has decided.
func (iv *Invoker) pass(job *Job, outcome function.Outcome, done func(function.Outcome)) {
	if iv.gate(job, &outcome) {
		iv.hand(job, outcome, done)
		return
	}
	held := outcome // so that only this rare path puts one on the heap
	iv.AfterCorroboration(func() { iv.pass(job, held, done) })
}

// AfterCorroboration does some work once, when a peer has next borne the time out, or else at the next tick.
func (iv *Invoker) AfterCorroboration(work func()) {
	iv.afterCorroboration = append(iv.afterCorroboration, work)
}

// ReviewHeld does that work.
func (iv *Invoker) ReviewHeld() {
	for _, work := range iv.afterCorroboration {
		iv.Later(work)
	}
	iv.afterCorroboration = nil
}
