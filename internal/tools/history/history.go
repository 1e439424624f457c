// Package history records what clients sent and got, so that package check can judge it.
//
// A history is JSON, one Record to a line, and begins with a Header. Otherwise records may come in any order,
// so the histories of several machines are merged by joining their files, or by naming them all to the checker.
// A file whose name ends in ".zst" is compressed.
package history

import (
	"encoding/json"
	"time"

	"tagalong/internal/call"
)

// Format is the version of the format that this package writes and reads.
const Format = 1

// Record is one line. Exactly one of its fields is set.
type Record struct {
	Header   *Header   `json:"header,omitempty"`
	Function *Function `json:"function,omitempty"`
	Group    *Group    `json:"group,omitempty"`
	Op       *Op       `json:"op,omitempty"`
	DiskLoss *DiskLoss `json:"disk_loss,omitempty"`
	NewEra   *NewEra   `json:"new_era,omitempty"`
	Restore  *Restore  `json:"restore,omitempty"`
	Change   *Change   `json:"change,omitempty"`
	Dump     *Dump     `json:"dump,omitempty"`
}

// Time counts nanoseconds on a clock that never steps, from an origin that all merged histories share.
type Time int64

// Clock tells history time on a real machine: Unix time at its creation, and monotonic from then on.
type Clock struct{ origin time.Time }

// NewClock starts a Clock.
func NewClock() Clock { return Clock{time.Now()} }

// Now is the present.
func (c Clock) Now() Time { return c.At(time.Now()) }

// At converts a reading of time.Now.
func (c Clock) At(t time.Time) Time { return Time(c.origin.UnixNano()) + Time(t.Sub(c.origin)) }

// Header opens a history.
type Header struct {
	Format int `json:"format"`
	// ClockError bounds how far this recorder's clock is from the shared one. It is zero if there is one recorder.
	ClockError time.Duration `json:"clock_error_ns,omitempty"`
}

// Function says what held of a function throughout the history. One without such a record has its sample's local keys.
type Function struct {
	Name string `json:"name"`
	// NoLocalWrites says that it had no local keys, so that no write was stamped or answered "local".
	NoLocalWrites bool `json:"no_local_writes,omitempty"`
	// PartlyStamped says that it had them for a part of the time, as across an upgrade. Request IDs then say nothing of the order of writes.
	PartlyStamped bool `json:"partly_stamped,omitempty"`
}

// Group says what a group was before its first Op, and may be repeated.
// A group without one starts empty, at its function's default level.
type Group struct {
	Name  string        `json:"name"` // FUNCTION/GROUP
	Level call.Level    `json:"level,omitempty"`
	Bound time.Duration `json:"bound_ns,omitempty"` // zero means call.DefaultBound
	// Initial is what a read of the whole group (list, get, nearby or dump) would have given.
	Initial json.RawMessage `json:"initial,omitempty"`
}

// NoAnswer is the Code of an Op whose client heard nothing. It may have been applied.
const NoAnswer call.Code = "no_answer"

// Op is one valid request and its answer. Each retry is an Op with the same ID.
// Attempts that a client library makes unseen may be one Op, which spans them all.
type Op struct {
	Group string `json:"group"` // FUNCTION/GROUP
	// Client names the session: each Op sent the last token that its client had received for the group.
	// It is unique across merged histories, and a client that gives its session up takes another. Zero sent no token or, on a repeat, the token of the attempt that it repeats.
	Client   uint64          `json:"client,omitempty"`
	ID       string          `json:"id,omitempty"`
	Method   string          `json:"method"`
	Argument json.RawMessage `json:"argument,omitempty"`
	Start    Time            `json:"start"` // no later than the request left
	End      Time            `json:"end"`   // no earlier than the answer came
	Entry    string          `json:"entry,omitempty"`
	// Open marks a write that is about to leave, whose Code is NoAnswer. It counts only if no other Op tells how the attempt ended.
	// That one has its ID, and its Start or else a Sent to say what that was.
	Open bool `json:"open,omitempty"`
	Sent Time `json:"sent,omitempty"`
	// Raised marks a write that was sent with Tagalong-Raise.
	Raised bool `json:"raised,omitempty"`
	// GivenUp marks a write that was sent again only to be settled. Record its success only if that says "yes" or "local".
	GivenUp bool `json:"given_up,omitempty"`
	// Counted marks an attempt of a client that counts its attempts itself, so its error says nothing of the others.
	Counted bool `json:"counted,omitempty"`
	// Final marks a read made after all faults and writes had ended and the replicas had had their time to converge.
	Final bool `json:"final,omitempty"`

	Code         call.Code       `json:"code,omitempty"` // empty on success
	MaybeApplied bool            `json:"maybe_applied,omitempty"`
	Result       json.RawMessage `json:"result,omitempty"`
	Node         string          `json:"node,omitempty"`
	Epoch        uint64          `json:"epoch,omitempty"`
	Version      uint64          `json:"version,omitempty"`
	Local        bool            `json:"local,omitempty"` // Tagalong-Saved was "local"
}

// SetReply fills in the answer.
func (op *Op) SetReply(reply call.Reply) {
	if reply.Err != nil {
		op.Code, op.MaybeApplied = reply.Err.Code, reply.Err.MaybeApplied
		return
	}
	op.Result, op.Node, op.Epoch, op.Version = reply.Result, reply.Node, reply.Epoch, reply.Version
	op.Local = reply.Saved == call.SavedLocal
}

// DiskLoss says that a node's disk was wiped or put back to an old copy, which excuses the loss of what only it held.
type DiskLoss struct {
	Node string `json:"node"`
	// The node stopped no earlier than Start, and no later than End.
	Start Time `json:"start"`
	End   Time `json:"end"`
}

// NewEra says that from Start on, a function's groups may have dropped sheets that they had yet to take in:
// after a deploy or a rollback, a delete, an import or a restore, or 15 minutes into a cut.
type NewEra struct {
	Function string `json:"function"`
	Group    string `json:"group,omitempty"` // empty for all
	Start    Time   `json:"start"`
}

// Restore says that the cluster has had a restore, after which a new group's feed begins at a high version.
type Restore struct{}
