// Package intake decides which calls a node starts next, and which it refuses. It holds the node's one rule for overload.
//
// Whatever else a turn brings (beats, votes, syncs) is done first. Calls are then started for a slice of time, and those left over
// wait in lines: the modest ahead of the greedy, and a caller's first call ahead of its later ones (shares.go). Only a long queue that keeps growing is overload (trend.go). Until then
// nothing is refused; from then on, a line that stands serves its newest calls and refuses its oldest (line.go),
// refused callers are told to stay away (pause.go), and calls start no faster than they can be in time (pace.go).
// journal/decisions/overload/overload.md has the designs that lost.
package intake

import (
	"time"

	"tagalong/internal/call"
)

const (
	// slice is how long one turn goes on starting calls, and so how long they can keep a beat or a vote waiting.
	slice = 2 * time.Millisecond
	// shortSlice is for congestion, when every turn is full and a call waits a whole one at each of its steps.
	// It gives up batching, so any sooner it would make an overload of a load that the node can just take.
	shortSlice = 250 * time.Microsecond
	// A dearCall ends the slice: a turn costs little beside it.
	dearCall = 500 * time.Microsecond
	// messageSlice is for messages while there are calls too. Most of a message's cost comes later, at its sender.
	// While some wait it grows to one part in messageShare of the last turn, or long turns would run hardly any.
	messageSlice, messageShare = 100 * time.Microsecond, 8
	// interval is how long a queue must stand to be more than a burst.
	interval = 100 * time.Millisecond
	// extraShed is how many more jobs a turn may end than it was brought: all of a long queue at once would hold up beats.
	extraShed = 32
	// messagesEvery is how many calls may start for each message, if both wait.
	messagesEvery = 8
)

// Source is where a Job comes from. Other things equal, they start in this order.
type Source uint8

// The sources.
const (
	Peer          Source = iota // another node has admitted it, and spent work on it
	Client                      // this node is its entry
	OutboxMessage               // no player waits for it, and its sender never gives up
)

// Work is what becomes of a Job. One of its methods is called, once.
type Work interface {
	Start()
	Refuse(*call.Error)
}

// A Job is a call that has yet to start.
type Job struct {
	Work
	Source            Source
	Group             call.Group
	Player            string
	Bytes             int
	Arrived, Deadline time.Duration
	Eviction          call.Eviction

	accounts accounts
}

// Node is what a Queue needs of its node.
type Node interface {
	// Now is the time, as last read.
	Now() time.Duration
	// Time is the date on the cluster's clock.
	Time() time.Time
	// Settle does the work that a Job's start has put off, and reads the time afresh.
	Settle()
}

// Queue holds the calls that a node has yet to start.
type Queue struct {
	// Slice gives this queue's part of some of a turn's time, which other queues may share.
	Slice func(whole time.Duration) time.Duration

	node     Node
	name     string
	maxBytes int

	fresh           []*Job // have come in this turn, and are in no line
	lines           [2*ranks + 1]line
	waiting, bytes  int            // in the lines
	byCaller        map[uint32]int // the same jobs
	starts          uint64
	spent           time.Duration // of this turn's slice
	mayShed         int           // in this turn
	spentOnMessages time.Duration
	dueToMessages   time.Duration // in this turn, if that is over messageSlice
	calledAt        time.Duration // when a job that is no message last started
	turnedAt        time.Duration // when the last turn ended
	sweepAt         time.Duration
	shares          shares
	trend           trend
	pace            pace
}

// New makes the queue of the named node.
func New(node Node, name string, maxBytes int) *Queue {
	return &Queue{node: node, name: name, maxBytes: maxBytes, byCaller: map[uint32]int{}, Slice: func(whole time.Duration) time.Duration { return whole }}
}

// Add keeps a job until Serve starts it or refuses it.
func (q *Queue) Add(j *Job) {
	q.trend.noteStall(q.node.Now(), max(j.Arrived, q.turnedAt))
	q.fresh = append(q.fresh, j)
}

// Serve starts jobs for what is left of the turn's slice, and reports whether it did anything.
func (q *Queue) Serve() bool {
	if len(q.fresh)+q.waiting == 0 {
		return false
	}
	q.node.Settle()
	worked, slice := len(q.fresh) > 0, slice
	if q.pace.congested(q.node.Now(), &q.trend) {
		slice = shortSlice + q.pace.extra
	}
	slice = q.Slice(slice)
	q.pace.adjust(q.node, &q.trend)
	for i := 0; i < len(q.fresh); i++ {
		if j := q.fresh[i]; q.waiting == 0 && q.spent < slice && !q.blocked(j.Source) {
			q.start(j)
		} else {
			q.enqueue(j)
		}
	}
	q.mayShed += len(q.fresh)
	clear(q.fresh)
	q.fresh = q.fresh[:0]
	if q.waiting == 0 {
		return worked
	}
	worked = q.shed() || worked
	for q.spent < slice {
		l := q.nextLine()
		if l == nil {
			break
		}
		j := q.left(l.next(q.node.Now(), &q.trend))
		accounts := j.accounts // the job is its owner's again once it has started
		q.shares.charge(accounts, q.start(j))
		q.trend.started++
		worked = true
	}
	return worked
}

// EndTurn reports whether jobs are left that another turn could start at once.
func (q *Queue) EndTurn() bool {
	spent := q.mayShed == 0
	if q.dueToMessages = 0; q.spentOnMessages > 0 && q.messages().jobs.Len() > 0 {
		q.dueToMessages = min((q.node.Now()-q.turnedAt)/messageShare, slice/2)
	}
	q.turnedAt = q.node.Now()
	q.spent, q.spentOnMessages, q.mayShed = 0, 0, extraShed
	return len(q.fresh) > 0 || q.waiting > 0 && (spent || q.nextLine() != nil)
}

// Wait says how strained the node is, as the time that its calls wait. It is the same for all that are pressed,
// since shedding keeps their queues short, and none gains by passing its groups to another.
func (q *Queue) Wait() (longest time.Duration) {
	const most = 10 * time.Millisecond
	if q.trend.strained(q.node.Now()) {
		return most
	}
	for i := range 2 * greedyCaller {
		longest = max(longest, q.lines[i].wait(q.node.Now()))
	}
	return min(longest, most)
}

// ChargeLongRun counts a run beside the node against its function, group and player.
func (q *Queue) ChargeLongRun(j *Job) {
	q.shares.decay(q.node.Now())
	q.shares.charge(accountsOf(j), 2*dearCall)
}

// Answered tells how long a client's call took at the node, less its wait in the queue, unless it was meant to wait.
func (q *Queue) Answered(took time.Duration) { q.pace.end(took) }

// Empty reports whether no job waits.
func (q *Queue) Empty() bool { return len(q.fresh)+q.waiting == 0 }

// TolerateGrowth says that the queue may be growing for a cause that will pass, so that for a moment its growth proves nothing.
func (q *Queue) TolerateGrowth() {
	q.trend.toleratedUntil = max(q.trend.toleratedUntil, q.node.Now()+interval)
}

// AskForIdleCores has a queue that calls come too fast for find out whether more cores would help. If not, it starts all that it can.
func (q *Queue) AskForIdleCores(has func() bool) {
	now := q.node.Now()
	q.pace.idleCores = (q.trend.rises > 0 || q.trend.strained(now) || q.trend.swamped(now)) && has()
}

// Overloaded reports whether the queue is refusing calls, or has been a moment ago.
func (q *Queue) Overloaded() bool { return q.trend.overloaded(q.node.Now()) }

func (q *Queue) blocked(source Source) bool {
	switch now := q.node.Now(); source {
	case Client:
		return !q.pace.allows(now)
	case OutboxMessage:
		return q.spentOnMessages >= max(messageSlice, q.dueToMessages) && now-q.calledAt < interval
	}
	return false
}

func (q *Queue) start(j *Job) (cost time.Duration) {
	began, source := q.node.Now(), j.Source
	if began >= j.Deadline {
		q.expire(j)
		return 0
	}
	if q.starts++; source == Client {
		q.pace.start()
	}
	j.Start()
	q.node.Settle()
	cost = q.node.Now() - began
	if q.spent += cost; cost >= dearCall {
		q.spent += slice
	}
	if source == OutboxMessage {
		q.spentOnMessages += cost
	} else {
		q.calledAt = began
	}
	return cost
}

func (q *Queue) expire(j *Job) {
	if j.Eviction.Due() {
		j.Refuse(call.Evicted(q.name))
		return
	}
	j.Refuse(call.Errorf(call.Timeout, "the call's time ran out while it waited at %s", q.name))
}

func (q *Queue) messages() *line { return &q.lines[len(q.lines)-1] }

// calls counts the waiting jobs that aren't messages. Those wait for each other at their senders, so they are never overload.
func (q *Queue) calls() int { return q.waiting - q.messages().jobs.Len() }

func (q *Queue) enqueue(j *Job) {
	now, l := q.node.Now(), q.messages()
	if j.accounts = accountsOf(j); j.Source == OutboxMessage {
		l.inOrder = true
	} else {
		rank := q.shares.rank(j.accounts, now)
		if q.byCaller[j.accounts.caller] > 0 && q.trend.strained(now) {
			rank += follower
		}
		l = &q.lines[2*rank+int(j.Source)]
		l.inOrder = rank&(follower|greedyCaller) != 0
	}
	if q.calls() == 0 {
		q.trend.begin(now)
	}
	l.push(j, now)
	q.byCaller[j.accounts.caller]++
	q.waiting, q.bytes = q.waiting+1, q.bytes+j.Bytes
}

func (q *Queue) left(j *Job) *Job {
	q.waiting, q.bytes = q.waiting-1, q.bytes-j.Bytes
	if q.byCaller[j.accounts.caller]--; q.byCaller[j.accounts.caller] == 0 {
		delete(q.byCaller, j.accounts.caller)
	}
	return j
}

func (q *Queue) nextLine() *line {
	if q.starts%messagesEvery == 0 && q.messages().jobs.Len() > 0 && !q.blocked(OutboxMessage) {
		return q.messages()
	}
	for i := range q.lines {
		if l := &q.lines[i]; l.jobs.Len() > 0 && !q.blocked(l.jobs.Front().Source) {
			return l
		}
	}
	return nil
}

// shed ends the jobs that can't be served, last line first, and reports whether there were any.
func (q *Queue) shed() bool {
	now, before := q.node.Now(), q.waiting
	if q.trend.started > 0 { // a queue that nothing leaves is held up by a stall
		q.trend.note(now, q.calls(), q.unbearable(now) || q.bytes > q.maxBytes/2)
	}
	for i := len(q.lines) - 1; i >= 0; i-- {
		for l := &q.lines[i]; l.jobs.Len() > 0 && q.mayShed > 0; q.mayShed-- {
			if now >= l.jobs.Front().Deadline {
				q.expire(q.left(l.jobs.PopFront()))
			} else if q.bytes > q.maxBytes || l != q.messages() && q.trend.overloaded(now) && l.stands(now) {
				q.trend.noteRefusal(now)
				l.shedAt = now
				q.left(l.jobs.PopFront()).Refuse(l.refusal(now, "%s has more calls than it can run", q.name))
			} else {
				break
			}
		}
	}
	q.sweep(now)
	return q.waiting < before
}

// unbearable reports whether the calls would wait too long. With idle cores the last moment's rate foretells nothing, so one must have done so.
func (q *Queue) unbearable(now time.Duration) bool {
	if float64(q.calls()) <= q.trend.rate(now)*bearable.Seconds() {
		return false
	}
	for i := range 2 * ranks {
		if q.lines[i].wait(now) > bearable {
			return true
		}
	}
	return !q.pace.idleCores
}

// sweep ends the jobs whose time has run out behind one that has more, and those that are evicted.
func (q *Queue) sweep(now time.Duration) {
	if now < q.sweepAt || q.mayShed <= 0 {
		return
	}
	for i := range q.lines {
		for _, j := range q.lines[i].takeExpired(now, q.mayShed) {
			q.mayShed--
			q.expire(q.left(j))
		}
	}
	if q.mayShed > 0 {
		q.sweepAt = now + interval
	}
}
