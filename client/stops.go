package client

import (
	"maps"
	"slices"

	"tagalong/internal/call"
)

// stops are the program's own IDs of writes that have failed. Each may have been the repeat of another Client's write,
// which may still be on its way. Later writes carry them, until the group says that it has stopped those attempts.
// An ID's value is the line's count of attempts when it failed.
type stops map[string]uint64

// noteFailure is for a write that won't be sent, or won't be again.
func (op *operation) noteFailure(err *Error) {
	writes, known := op.client.pool.methods.writes(&op.request)
	stopped := err.Code == Conflict || err.Code == FunctionError && op.group.ownerRunsWrites()
	if !op.reused || op.request.Unordered || known && !writes || stopped {
		return
	}
	l, id := &op.group.line, op.request.ID
	if len(l.stops) == call.MaxStops {
		l.stops, id = nil, call.AnyID
	}
	if l.stops == nil {
		l.stops = stops{}
	}
	l.stops[id] = l.sendings
}

func (s stops) ids() []string {
	if len(s) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(s))
}

func (s stops) noteAnswer(a *attempt, reply *call.Reply) {
	if reply.Saved == SavedYes && reply.Path&call.Stopped != 0 {
		maps.DeleteFunc(s, func(_ string, failedAt uint64) bool { return failedAt < a.sending })
	}
}
