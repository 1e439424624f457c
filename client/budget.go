package client

import (
	"math/rand/v2"
	"time"

	"tagalong/internal/call"
)

const (
	// An overloaded cluster refuses, or looks silent to, every Client at once. So each adds one attempt to this many calls, and one more.
	callsPerExtra = 10
	// A call that is held back takes this long to fail, so that a caller who tries again at once doesn't spin.
	heldBackFor  = 5 * time.Millisecond
	longestPause = 2 * time.Second
)

// A budget bounds a Client's hedges and its retries of refused calls. It counts the calls that must end before those are paid for.
type budget int

func (b budget) affords() bool { return b <= callsPerExtra }
func (b *budget) spend()       { *b = min(*b+callsPerExtra, 2*callsPerExtra) }
func (b *budget) earn()        { *b = max(*b-1, 0) }

// pause keeps the group's new calls from a node that has refused one, and says for how long. Those refused together don't return together.
func (op *operation) pause(asked time.Duration) time.Duration {
	asked = min(asked, longestPause)
	pause := asked/2 + rand.N(asked)
	op.group.pausedUntil = op.client.elapsed() + pause
	return pause
}

// failsUnsent ends a new call soon if its group is paused, since even a refusal is work for the node.
func (op *operation) failsUnsent() bool {
	left := op.group.pausedUntil - op.group.used
	if left <= 0 || op.mayRepeatLocalWrite() { // which needs its place in the line
		return false
	}
	op.lastError = call.Errorf(Overloaded, "the call was not sent, since the group's node has more calls than it can run")
	op.lastError.RetryAfter, op.deadline = left, op.began.Add(heldBackFor)
	op.wakeIn(heldBackFor)
	return true
}

// comeBack goes on after a refusal that says when to.
func (op *operation) comeBack(reply *Reply, err *Error) {
	c, pause := op.client, op.pause(err.RetryAfter)
	op.lastError = err
	switch {
	case op.push != nil, op.givenUp: // nobody else would try these again
	case len(op.open) > 0:
		return
	case op.request.Once || !c.budget.affords() || pause >= time.Until(op.deadline):
		op.failWith(reply, err)
		return
	default:
		c.budget.spend()
	}
	op.retryDue = true
	op.wakeIn(pause)
}
