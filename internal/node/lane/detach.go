package lane

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/turn"
)

// detachment is what a lane needs to take a turn beside the hub's.
type detachment struct {
	calls   turn.Mailbox[queuedCall]
	replies []reply
	tickDue bool
	endedAt time.Duration // its last turn
}

type queuedCall struct {
	request call.Request
	done    func(call.Reply)
	at      time.Duration
}

type reply struct {
	call.Reply
	done func(call.Reply)
}

// Queue is Call for a lane that takes its own turns.
func (l *Lane) Queue(req *call.Request, done func(call.Reply), now time.Duration) {
	l.calls.Put(queuedCall{*req, done, now})
}

func (l *Lane) takeCalls() {
	calls := l.calls.Take()
	for i := range calls {
		c := &calls[i]
		c.request.Waited += l.Now() - c.at
		l.Call(&c.request, c.done)
	}
	clear(calls)
}

// TickLater has the lane's next turn do its timed work.
func (l *Lane) TickLater() { l.tickDue = true }

// Finish completes what the hub has begun in the lane, so that the disk gets it whole. All else waits for the lane's own turn.
func (l *Lane) Finish() {
	for l.Drain() || l.Table.Flush() {
	}
	l.Table.Store.Save()
}

// Overdue reports whether the lane should have a turn though nothing has come. No timer is set for hedges, or for calls that are held back.
func (l *Lane) Overdue(now time.Duration) bool {
	const every = time.Millisecond
	return now >= l.endedAt+every && (l.Table.MayHedge() || !l.Intake.Empty())
}

// TakeTurn may run on any thread. Until Return, the hub may only Post and Queue for the lane.
func (l *Lane) TakeTurn() {
	l.Arrive()
	if l.Settle(); l.tickDue {
		l.tickDue = false
		l.Tick()
	}
	l.Attend()
	l.EndTurn()
	l.endedAt = l.Now()
}

// Return follows, once the lane's views are attached again. It gives clients their answers; the rest of its output waits in those views.
func (l *Lane) Return() {
	if l.Table.Store.Save(); l.unfinished {
		l.Stir()
	}
	for i := range l.replies {
		l.replies[i].done(l.replies[i].Reply)
	}
	clear(l.replies)
	l.replies = l.replies[:0]
}

// answer gives a client its reply, in a turn of the hub's.
func (l *Lane) answer(done func(call.Reply), r *call.Reply) {
	if l.Detached() {
		l.replies = append(l.replies, reply{*r, done})
	} else {
		done(*r)
	}
}
