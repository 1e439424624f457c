package sandbox

import (
	"slices"
	"sync"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/intake"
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
	queued time.Duration
	room   int           // the memory that is set aside while it runs
	left   time.Duration // of dearTime
	dear   bool          // as forecast

	line                *line
	flow                *flow
	order               uint64
	queueAged, lineAged time.Duration // when it came
}

// overdue reports whether a job has waited too long. A refusal must reach its caller before the call times out.
func (j *job) overdue() bool {
	now := monotonic()
	return now-j.queued > maxWait || j.urgent(now)
}

func (j *job) urgent(now time.Duration) bool {
	return j.inv.Timeout > 0 && now-j.queued > j.inv.Timeout/2
}

// queue shares memory and workers evenly among functions, and each function's part among its flows.
//
// A job starts once it has memory, and then runs whenever it has a worker (workers.go). Memory goes to whoever
// holds least, and a worker to whoever will have had the least time lately once its job has run. So cheap calls pass dear ones.
// A flow with a job under way starts no other past half the memory, and a function none past three quarters,
// so that no backlog keeps a newcomer from starting.
type queue struct {
	mu         sync.Mutex
	room, used int
	waiting    int
	added      uint64
	lines      []*line
	time       virtualTime

	workers        int
	takesLastCore  bool
	ready, running []*shift
	lightCalls     traffic
}

// line holds one function's jobs.
type line struct {
	function      string
	order         uint64
	flows         []*flow
	waiting, used int
	served        time.Duration
	time          virtualTime
	backlog       intake.Backlog
}

// add reports whether there is room. A function with nothing waiting always finds some,
// and a caller with nothing waiting does while the node has any.
func (q *queue) add(j *job) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.added++
	j.order = q.added
	name := j.inv.Group.Function
	j.line = findOrAdd(&q.lines, func(l *line) bool { return l.function == name }, line{function: name, order: j.order})
	j.flow, j.queueAged, j.lineAged = j.line.join(j.inv), q.time.aged, j.line.time.aged
	l, f := j.line, j.flow
	if l.waiting > 0 && q.waiting >= maxWaiting || len(f.jobs) > 0 && !f.crowd && (l.waiting >= maxWaitingPerFunction || j.queued-f.jobs[0].queued > maxWait) {
		q.tidy(j)
		return false
	}
	f.jobs = append(f.jobs, j)
	q.count(j, 1, 0)
	return true
}

func findOrAdd[T any](among *[]*T, wanted func(*T) bool, fresh T) *T {
	if at := slices.IndexFunc(*among, wanted); at >= 0 {
		return (*among)[at]
	}
	*among = append(*among, new(fresh))
	return (*among)[len(*among)-1]
}

func (q *queue) count(j *job, waiting, used int) {
	q.waiting, j.line.waiting = q.waiting+waiting, j.line.waiting+waiting
	q.used, j.line.used, j.flow.used = q.used+used, j.line.used+used, j.flow.used+used
}

// next sets memory aside for the job whose turn it is, or returns nil. Smaller jobs don't pass it, or it might wait for ever.
// One that needs more than there is runs alone. One whose caller's time runs short goes first, to be refused.
func (q *queue) next() *job {
	q.mu.Lock()
	defer q.mu.Unlock()
	j := q.firstUrgent()
	if j == nil {
		j = q.inTurn()
	}
	if j != nil {
		j.flow.jobs[0], j.flow.jobs = nil, j.flow.jobs[1:]
		q.count(j, -1, j.room)
	}
	return j
}

func (q *queue) firstUrgent() *job {
	now := monotonic()
	for _, l := range q.lines {
		for _, f := range l.flows {
			if len(f.jobs) > 0 && f.jobs[0].urgent(now) {
				return f.jobs[0]
			}
		}
	}
	return nil
}

func (q *queue) inTurn() (best *job) {
	for _, l := range q.lines {
		if j := q.nextOf(l); j != nil && q.startsBefore(j, best) {
			best = j
		}
	}
	if best == nil || q.used > 0 && q.used+best.room > q.room {
		return nil
	}
	return best
}

// excess gives the refusal of a job that is about to start, if its function's calls come faster than they can run.
func (q *queue) excess(j *job) *call.Error {
	q.mu.Lock()
	defer q.mu.Unlock()
	now, l := monotonic(), j.line
	if l.backlog.Note(now, l.waiting); j.inv.Caller.Kind != call.Admin && j.inv.Caller.Kind != call.Player {
		return nil
	}
	return l.backlog.Refusal(now, now-j.queued, j.inv.Group.Function)
}

func (q *queue) nextOf(l *line) (best *job) {
	if l.waiting == 0 || !q.allows(l, usualMemoryBytes) {
		return nil
	}
	for _, f := range l.flows {
		if len(f.jobs) > 0 && (f.used == 0 || l.used+f.jobs[0].room <= q.room/2) && q.startsBefore(f.jobs[0], best) {
			best = f.jobs[0]
		}
	}
	if best == nil || !q.allows(l, best.room) {
		return nil
	}
	return best
}

func (q *queue) allows(l *line, more int) bool { return l.used == 0 || l.used+more <= q.room*3/4 }

// enlarge gives a job that has started all the memory that a call may have, if that is free now.
func (q *queue) enlarge(j *job) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	more := maxMemoryBytes - j.room
	if alone := j.line.used == j.room; q.used > j.room && q.used+more > q.room || !alone && j.line.used+more > q.room/2 {
		return false
	}
	q.count(j, 0, more)
	j.room += more
	return true
}

// again puts a job that has started back at the head of its flow, to wait for all the memory that a call may have.
func (q *queue) again(j *job) {
	q.mu.Lock()
	defer q.mu.Unlock()
	j.flow.jobs = slices.Insert(j.flow.jobs, 0, j)
	q.count(j, 1, -j.room)
	j.room = maxMemoryBytes
}

// release takes back a job's memory.
func (q *queue) release(j *job) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.count(j, 0, -j.room)
	q.tidy(j)
}

func (q *queue) tidy(j *job) {
	delete(j.flow.members, j.inv.Caller.ID)
	if l, f := j.line, j.flow; f.used+len(f.jobs) == 0 {
		if l.flows = without(l.flows, f); len(l.flows) == 0 {
			q.lines = without(q.lines, l)
		}
	}
}

func without[T comparable](all []T, one T) []T {
	return slices.DeleteFunc(all, func(each T) bool { return each == one })
}
