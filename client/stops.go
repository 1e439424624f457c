package client

import "tagalong/internal/call"

// maxKeptStops is how many IDs a line gathers before it stops all of its caller's, which costs that caller's other Clients a round trip.
const maxKeptStops = 512

// maxStopBytes keeps a full list within a request's head.
const maxStopBytes = 256

// stops are the program's own IDs of writes that have failed. Each may have been the repeat of another Client's write,
// which may still be on its way. Later writes carry them, until the group says that it has stopped those attempts.
// An ID's value is the line's count of attempts when it failed.
type stops map[string]uint64

// noteFailure is for a write that won't be sent, or won't be again.
func (op *operation) noteFailure(err *Error) {
	writes, known := op.client.pool.methods.writes(&op.request)
	stopped := err.Code == Conflict || err.Code == StaleID || err.Code == FunctionError && op.group.ownerRunsWrites()
	if !op.reused || op.request.Unordered || known && !writes || stopped {
		return
	}
	l, id := &op.group.line, op.request.ID
	if len(l.stops) == maxKeptStops || len(id) > maxStopBytes {
		l.stops, id = nil, call.AnyID
	}
	if l.stops == nil {
		l.stops = stops{}
	}
	l.stops[id] = l.sendings
}

// ids gives as many as one attempt can carry.
func (s stops) ids() (some []string) {
	for id := range s {
		if some = append(some, id); len(some) == call.MaxStops {
			break
		}
	}
	return some
}

func (s stops) noteAnswer(a *attempt, reply *call.Reply) {
	if reply.Path&call.Stopped == 0 || reply.Saved != SavedYes && (reply.Err == nil || reply.Err.Code != OutOfTurn) {
		return
	}
	for _, id := range a.request.Order.Stops {
		if s[id] < a.sending {
			delete(s, id)
		}
	}
}
