package sandbox

import (
	"slices"
	"time"

	"tagalong/internal/function"
)

// Bounds on the calls that wait to run beside the node.
const (
	maxWaiting            = 4096
	maxWaitingPerFunction = 1024
	maxWait               = 5 * time.Second
)

// job is a call that runs beside the node.
type job struct {
	inv    *function.Invocation
	done   func(function.Outcome)
	queued time.Time
}

// overdue reports whether a job has waited too long. A refusal must reach its caller before the call times out.
func (j *job) overdue() bool {
	waited := time.Since(j.queued)
	return waited > maxWait || j.inv.Patience > 0 && waited > j.inv.Patience/2
}

// queue shares out slots, each the right to hold an instance. Functions take turns,
// and none may hold more than half, so that one function's backlog never keeps another from starting.
type queue struct {
	slots, running, waiting int
	lines                   []*line // in the order of their turns
}

// line holds one function's jobs.
type line struct {
	function string
	jobs     []*job
	running  int
}

func (q *queue) line(function string) *line {
	at := slices.IndexFunc(q.lines, func(l *line) bool { return l.function == function })
	if at < 0 {
		at, q.lines = 0, slices.Insert(q.lines, 0, &line{function: function})
	}
	return q.lines[at]
}

// add reports whether there is room. A function with nothing waiting always finds some.
func (q *queue) add(j *job) bool {
	l := q.line(j.inv.Group.Function)
	if n := len(l.jobs); n > 0 && (n >= maxWaitingPerFunction || q.waiting >= maxWaiting || j.queued.Sub(l.jobs[0].queued) > maxWait) {
		return false
	}
	l.jobs = append(l.jobs, j)
	q.waiting++
	return true
}

// next gives a slot to the job whose turn it is, or returns nil.
func (q *queue) next() *job {
	at := slices.IndexFunc(q.lines, func(l *line) bool { return len(l.jobs) > 0 && l.running < q.slots/2 })
	if at < 0 || q.running == q.slots {
		return nil
	}
	l := q.lines[at]
	q.lines = append(slices.Delete(q.lines, at, at+1), l)
	j := l.jobs[0]
	l.jobs[0], l.jobs = nil, l.jobs[1:]
	l.running++
	q.running++
	q.waiting--
	return j
}

// release takes back a job's slot.
func (q *queue) release(j *job) {
	q.line(j.inv.Group.Function).running--
	q.running--
	q.lines = slices.DeleteFunc(q.lines, func(l *line) bool { return l.running+len(l.jobs) == 0 })
}
