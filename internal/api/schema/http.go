// Package schema holds the headers and JSON bodies that the HTTP API and its Go client share.
package schema

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"

	"tagalong/internal/call"
)

// The headers of a call, in canonical form.
const (
	RequestID       = "Idempotency-Key"
	FreshID         = "Tagalong-Fresh-Key"
	Session         = "Tagalong-Session"
	TimeoutMs       = "Tagalong-Timeout-Ms"
	SentMs          = "Tagalong-Sent-Ms"
	After           = "Tagalong-After"
	Order           = "Tagalong-Order"
	Bulk            = "Tagalong-Bulk"
	Raise           = "Tagalong-Raise"
	Node            = "Tagalong-Node"
	Epoch           = "Tagalong-Epoch"
	Version         = "Tagalong-Version"
	Saved           = "Tagalong-Saved"
	Consistency     = "Tagalong-Consistency"
	Path            = "Tagalong-Path"
	FunctionVersion = "Tagalong-Function-Version"
	Created         = "Tagalong-Created"
	TimeMs          = "Tagalong-Time-Ms"
	Timing          = "Server-Timing"
)

// ReplyHeaders lists those that a browser must be allowed to read.
var ReplyHeaders = []string{Session, Node, Epoch, Version, Saved, Consistency, Path, FunctionVersion, Created, TimeMs, Timing}

// MaxSessionBytes bounds the tokens that one call carries.
const MaxSessionBytes = 32 << 10

// TimeOfID gives the time in a request ID that is a UUIDv7 in its usual form.
func TimeOfID(id string) (_ time.Time, ok bool) {
	parsed, err := uuid.Parse(id)
	if err != nil || len(id) != 36 || parsed.Version() != 7 || parsed.Variant() != uuid.RFC4122 {
		return time.Time{}, false
	}
	return time.Unix(parsed.Time().UnixTime()), true
}

var (
	savedNames = []string{"", call.SavedYes: "yes", call.SavedLocal: "local"}
	pathNames  = []string{"cold_route", "rerouted", "retried", "failover", "caught_up", "stopped"} // by bit
)

// WriteReply gives set the headers that hold all of a reply but its result and error. An empty value stands for no header.
func WriteReply(r *call.Reply, now time.Time, set func(name, value string)) {
	set(Session, r.Session)
	set(Node, r.Node)
	set(Consistency, r.Level.String())
	set(Saved, savedNames[r.Saved])
	if r.Node != "" {
		if r.Level == call.Strict || r.Epoch != 0 {
			set(Epoch, strconv.FormatUint(r.Epoch, 10))
		}
		set(Version, strconv.FormatUint(r.Version, 10))
		set(FunctionVersion, strconv.FormatUint(r.FunctionVersion, 10))
	}
	if r.Created {
		set(Created, "yes")
	}
	set(Path, strings.Join(PathNames(r.Path), ","))
	set(Timing, formatTiming(&r.Timing))
	set(TimeMs, strconv.FormatInt(now.UnixMilli(), 10))
}

// PathNames spells out a path's flags.
func PathNames(path call.Path) (names []string) {
	for bit, name := range pathNames {
		if path&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// ReadReply undoes WriteReply. What is absent or unknown reads as zero.
func ReadReply(h http.Header) call.Reply {
	r := call.Reply{Session: h.Get(Session), Node: h.Get(Node), Created: h.Get(Created) != "", Timing: parseTiming(h[Timing])}
	_ = r.Level.UnmarshalText([]byte(h.Get(Consistency)))
	r.Saved = call.Saved(max(0, slices.Index(savedNames, h.Get(Saved))))
	r.Epoch, _ = strconv.ParseUint(h.Get(Epoch), 10, 64)
	r.Version, _ = strconv.ParseUint(h.Get(Version), 10, 64)
	r.FunctionVersion, _ = strconv.ParseUint(h.Get(FunctionVersion), 10, 64)
	for name := range strings.SplitSeq(h.Get(Path), ",") {
		if bit := slices.Index(pathNames, name); bit >= 0 {
			r.Path |= 1 << bit
		}
	}
	return r
}

// ProblemType is the content type of an error.
const ProblemType = "application/problem+json"

// Problem is an error as RFC 9457 has it.
type Problem struct {
	Title        string    `json:"title"`
	Status       int       `json:"status"`
	Code         call.Code `json:"code"`
	Detail       string    `json:"detail"`
	Applied      string    `json:"applied"`
	RetryAfterMs int64     `json:"retry_after_ms,omitempty"`
	StampMs      int64     `json:"stamp_ms,omitempty"`
}

// Statuses gives the HTTP status of every code.
var Statuses = map[call.Code]int{
	call.BadRequest:      http.StatusBadRequest,
	call.Unauthenticated: http.StatusUnauthorized,
	call.Forbidden:       http.StatusForbidden,
	call.NotFound:        http.StatusNotFound,
	call.Conflict:        http.StatusConflict,
	call.StaleID:         http.StatusConflict,
	call.OutOfTurn:       http.StatusConflict,
	call.RequestExpired:  http.StatusGone,
	call.FeedGap:         http.StatusGone,
	call.SessionLost:     http.StatusGone,
	call.TooLarge:        http.StatusRequestEntityTooLarge,
	call.FunctionError:   http.StatusUnprocessableEntity,
	call.Overloaded:      http.StatusTooManyRequests,
	call.NoQuorum:        http.StatusServiceUnavailable,
	call.Stale:           http.StatusServiceUnavailable,
	call.SessionBehind:   http.StatusServiceUnavailable,
	call.Timeout:         http.StatusGatewayTimeout,
}

// ProblemOf describes a reply's error.
func ProblemOf(reply call.Reply) Problem {
	err := reply.Told()
	p := Problem{Status: http.StatusInternalServerError, Code: err.Code, Detail: err.Detail, Applied: "no", RetryAfterMs: err.RetryAfter.Milliseconds(), StampMs: err.StampMs}
	if status, ok := Statuses[err.Code]; ok {
		p.Status = status
	}
	if err.MaybeApplied {
		p.Applied = "unknown"
	}
	p.Title = http.StatusText(p.Status)
	return p
}

// Err undoes ProblemOf.
func (p Problem) Err() *call.Error {
	return &call.Error{Code: p.Code, Detail: p.Detail, MaybeApplied: p.Applied != "no", RetryAfter: time.Duration(p.RetryAfterMs) * time.Millisecond, StampMs: p.StampMs}
}
