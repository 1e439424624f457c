package failures

import (
	"cmp"
	"fmt"

	"tagalong/internal/call"
	"tagalong/internal/node/state"
)

// Cause is what is kept of an error.
func Cause(err *call.Error) string { return cmp.Or(err.Detail, string(err.Code)) }

// ReportMessage writes to the logs of both functions, since the fault may be in either.
func (f *List) ReportMessage(from state.Group, l *state.OutboxMessage, failure *state.Failure) {
	if l.To.Endpoint() {
		f.Report(from, l.Method, fmt.Sprintf("a request to %q", l.To.Common().Public().Name), failure)
		return
	}
	what, here := fmt.Sprintf("a message from %q to %q", from, l.To), from.Public().Function
	if f.VersionOf(l.To) == 0 || l.To.Public().Function != here {
		f.Report(from, l.Method, what, failure)
	}
	if f.VersionOf(l.To) != 0 {
		f.Report(l.To, l.Method, what, failure)
	}
}

// ReportGivenUp logs that a request has met its deadline.
func (f *List) ReportGivenUp(from state.Group, l *state.OutboxMessage, cause string) {
	f.log(from, l.Method, "a request to %q was given up at its deadline: %s", l.To.Common().Public().Name, cause)
}

// ReportDropped logs that a group's requests end with it.
func (f *List) ReportDropped(from state.Group, requests int) {
	if requests > 0 {
		f.log(from, state.DeleteMethod, "requests to endpoints that were failing are dropped with their group: %d", requests)
	}
}

// Report writes a failure to its function's log.
func (f *List) Report(group state.Group, method, what string, failure *state.Failure) {
	f.log(group, method, "%s failed, and is kept (attempt %d): %s", what, failure.Attempts, failure.Cause)
}

func (f *List) log(group state.Group, method, format string, values ...any) {
	if f.FunctionLog != nil {
		f.FunctionLog(group.Public(), method, fmt.Sprintf(format, values...))
	}
}

// Outdated picks what has failed under an earlier version than the present.
func (f *List) Outdated(group state.Group) func(state.Failed) bool {
	return func(failed state.Failed) bool {
		if failed.OutboxMessage != nil {
			return failed.Version < f.VersionOf(failed.OutboxMessage.To)
		}
		return failed.Kept == nil && failed.Version < f.VersionOf(group)
	}
}
