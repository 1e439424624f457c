package call

import (
	"fmt"
	"time"
)

// Code is the kind of an Error, as clients see it.
type Code string

// The codes of the public interface.
const (
	BadRequest      Code = "bad_request"
	Unauthenticated Code = "unauthenticated"
	Forbidden       Code = "forbidden"
	NotFound        Code = "not_found"
	Conflict        Code = "conflict"
	StaleID         Code = "stale_id"
	RequestExpired  Code = "request_expired"
	SessionLost     Code = "session_lost"
	FeedGap         Code = "feed_gap"
	TooLarge        Code = "too_large"
	FunctionError   Code = "function_error"
	Overloaded      Code = "overloaded"
	NoQuorum        Code = "no_quorum"
	Stale           Code = "stale"
	SessionBehind   Code = "session_behind"
	Timeout         Code = "timeout"
)

// Error is a refusal or a failure, with its cause.
type Error struct {
	Code   Code
	Detail string
	// Trace is what only the function's developers may see of a crash: its message and its stack.
	Trace string
	// MaybeApplied is false only if no attempt made for this request has changed state or ever will.
	MaybeApplied bool
	// RetryAfter, unless zero, is how long an overloaded node asks to be sent no call to this group,
	// or until a lower bound can be deployed.
	RetryAfter time.Duration
	// StampMs, with StaleID, is the date of the stamp that the request's ID is below, in Unix milliseconds.
	StampMs int64
}

// Errorf makes an Error for a request that changed nothing.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Detail: fmt.Sprintf(format, args...)}
}

// Crashf makes the Error of a function that has failed, as by passing a limit, and has not chosen to refuse.
func Crashf(format string, args ...any) *Error {
	detail := fmt.Sprintf(format, args...)
	return &Error{Code: FunctionError, Detail: detail, Trace: detail}
}

// Crashed reports whether a function has failed. Only then has its error a Trace.
func (e *Error) Crashed() bool { return e != nil && e.Code == FunctionError && e.Trace != "" }

// Refused reports whether a function has run, and said no.
func (e *Error) Refused() bool { return e != nil && e.Code == FunctionError && e.Trace == "" }

func (e *Error) Error() string { return string(e.Code) + ": " + e.Detail }
