package client

import (
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

// maxKeptStops is how many IDs a line gathers before it stops all of its caller's, which costs that caller's other Clients a round trip.
const maxKeptStops = 512

// maxStopBytes keeps a full list within a request's head.
const maxStopBytes = 256

// stops are the program's own IDs of writes that have failed. Each may have been the repeat of another Client's write,
// which may still be on its way. Later writes carry them, until the group says that it has stopped those attempts.
type stops map[string]stop

type stop struct {
	failedAt uint64 // the line's count of attempts then
	recent   bool   // its ID was made after the Client took the group over, so it is no predecessor's
}

// mayBeAtCutOffSite reports whether stops might keep a write from being answered as local.
func (op *operation) mayBeAtCutOffSite() bool {
	return op.group.unsaved() || op.group.level == Causal && op.lastError != nil && op.lastError.Code == NoQuorum
}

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
	made, dated := schema.TimeOfID(id)
	l.stops[id] = stop{l.sendings, dated && made.UnixMilli() > op.group.takenOverMs}
}

// ids gives as many as one attempt can carry. A site takes no write that has any, so in a cut the recent ones wait.
func (s stops) ids(inCut bool) (some []string) {
	for id, stop := range s {
		if inCut && stop.recent {
			continue
		}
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
		if s[id].failedAt < a.sending {
			delete(s, id)
		}
	}
}
