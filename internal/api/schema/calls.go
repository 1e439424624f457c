package schema

import (
	"time"

	"tagalong/internal/call"
)

// An Outcome is what went wrong with a call.
type Outcome string

// Outcomes lists them.
var Outcomes = [...]Outcome{Late, Refused, Crashed, Failed}

// A call has only one, so Late is of those that succeeded.
const (
	Late    Outcome = "late"
	Refused Outcome = "refused" // by its function
	Crashed Outcome = "crashed"
	Failed  Outcome = "failed" // with any other error
)

// A LoggedCall is a call that was late or did not succeed, as its entry saw it.
type LoggedCall struct {
	Time  time.Time `json:"time"` // of its end
	Entry string    `json:"entry"`
	Node  string    `json:"node,omitempty"` // that answered
	call.Group
	Method    string    `json:"method"`
	Version   uint64    `json:"version,omitempty"` // of the function
	Caller    string    `json:"caller"`
	RequestID string    `json:"request_id,omitempty"`
	Outcome   Outcome   `json:"outcome"`
	Code      call.Code `json:"code,omitempty"`
	Cause     string    `json:"cause,omitempty"`
	Path      []string  `json:"path,omitempty"`
	Ms        float64   `json:"ms"`
	// PartsMs is where that time went, by call.TimingParts, if the call was timed.
	PartsMs map[string]float64 `json:"parts_ms,omitempty"`
	// Repeats counts its caller's calls that were turned away in the next second, as overloaded.
	Repeats uint64 `json:"repeats,omitempty"`
}

// A CallQuery picks some LoggedCalls. What is empty picks all.
type CallQuery struct {
	Player string `json:"player,omitempty"` // her own calls, and all calls to her groups
	call.Group
	Outcome Outcome `json:"outcome,omitempty"`
	Limit   int     `json:"limit,omitempty"`
}

// The limits of a CallQuery.
const (
	UsualCallLimit = 50
	MaxCallLimit   = 1000
)

// LoggedCalls is the answer to a CallQuery.
type LoggedCalls struct {
	Calls  []LoggedCall `json:"calls"`            // newest first
	Silent []string     `json:"silent,omitempty"` // the nodes that gave no answer, whose calls are missing
}
