// Package call is the vocabulary of the call path, shared by the node and every adapter in front of it.
package call

import (
	"fmt"
	"strings"
	"time"
)

// Limits that users can reach. docs/reference/limits.md lists them.
const (
	MaxNameBytes      = 512 // of a function, group or method
	MaxRequestIDBytes = 8 << 10
	MaxArgumentBytes  = 1 << 20
	MaxResultBytes    = 8 << 20
	MaxGroupBytes     = 8 << 20               // keys, values, timers and unsent messages; not request records
	MaxArchiveBytes   = MaxGroupBytes * 3 / 2 // the largest group, and some megabytes of request records
	MinBound          = 100 * time.Millisecond
	MaxBound          = time.Hour
	DefaultTimeout    = 5 * time.Second
	MaxTimeout        = time.Minute
	MaxHold           = 24 * time.Hour // of a group's messages
	MinTimerPeriod    = 100 * time.Millisecond
	DefaultBound      = 2 * time.Second
)

// Level is a group's consistency.
type Level uint8

// The zero Level stands for the function's default.
const (
	Strict Level = iota + 1
	Bounded
	Causal
)

func (l Level) String() string {
	switch l {
	case Strict:
		return "strict"
	case Bounded:
		return "bounded"
	case Causal:
		return "causal"
	}
	return ""
}

// MarshalText gives the level's name.
func (l Level) MarshalText() ([]byte, error) { return []byte(l.String()), nil }

// UnmarshalText accepts a level's name.
func (l *Level) UnmarshalText(text []byte) error {
	for level := Strict; level <= Causal; level++ {
		if string(text) == level.String() {
			*l = level
			return nil
		}
	}
	return fmt.Errorf("unknown consistency %q: use strict, bounded or causal", text)
}

// Group names one piece of a function's state. Functions whose names start with "$" are the platform's own.
type Group struct {
	Function string `json:"function"`
	Name     string `json:"group"`
}

func (g Group) String() string { return g.Function + "/" + g.Name }

// Player is the part of a group's name before the first "/", which is the ID of the player who owns the group, if one does.
func (g Group) Player() string {
	player, _, _ := strings.Cut(g.Name, "/")
	return player
}

// CallerKind says on whose authority a call runs.
type CallerKind uint8

// The kinds of caller.
const (
	Admin     CallerKind = iota
	Player               // ID is the subject of the player's token
	FromGroup            // a message; ID is the sender, as FUNCTION/GROUP
	FromTimer            // ID is the timer's name
)

// Caller is who makes a call. Adapters authenticate it; the node authorizes it.
type Caller struct {
	Kind CallerKind
	ID   string
}

// String names a caller for an operator, as "admin", "player ann", "group bag/ann" or "timer harvest".
func (c Caller) String() string {
	if c.Kind == Admin || c.Kind > FromTimer {
		return "admin"
	}
	return [...]string{Player: "player ", FromGroup: "group ", FromTimer: "timer "}[c.Kind] + c.ID
}

// Player is the caller's ID if it is a player, and otherwise empty.
func (c Caller) Player() string {
	if c.Kind == Player {
		return c.ID
	}
	return ""
}

// Request is one call as a client made it.
type Request struct {
	Group    Group
	Method   string
	Argument []byte
	ID       string // the request ID; the entry mints one for a write that has none
	FreshID  bool   // no earlier attempt can have written under ID, so a read needn't ask the owner, and an error can say "not applied"
	Session  string // the last token that the client received for this group
	Caller   Caller
	Timeout  time.Duration // zero means DefaultTimeout
	Waited   time.Duration // of that, before the node was given the request
	Sent     time.Time     // by the client's clock, or zero. It can only make a bounded read stricter
	NoCreate bool          // an absent group is Overloaded, not born: the caller has created its share

	// Watch holds a read back until Reply.Version would exceed After, or for WatchWindow at most.
	Watch bool
	After uint64
	// Shown is the result that the watcher has. A version that would only give it again may be passed over.
	Shown Digest
	// Resumed makes a bounded read linearizable: its caller may have seen more than a copy, or a deposed owner, holds.
	Resumed bool
	Order   Order
	// Raise stamps a write above its keys' stamps, whatever its ID. Only the owner can run it then. A player's is ignored.
	Raise bool
	// ReadOnly refuses a method that writes, as Watch does.
	ReadOnly bool
	// NoStandby says that the caller won't hear if this entry is cut off, and has no second one ready.
	NoStandby bool
	// Bulk says that no player waits for the call. If it needs the directory, it shares the trip with others.
	Bulk bool
	// Timed asks for the reply's Timing.
	Timed bool
	// Eviction lets the entry take back the room of a call that waits. A watch has none.
	Eviction Eviction
	// Credential lets the owner refuse a token that it knows to have ended.
	Credential Credential
}

// FlushMethod runs no code. It is answered once all that the call's session names has been saved.
const FlushMethod = "$flush"

// WatchWindow is the longest that a watching read is held back. Its Timeout must be longer.
const WatchWindow = 10 * time.Second

// Saved says how far a write has spread.
type Saved uint8

// A read has the zero Saved.
const (
	SavedYes Saved = iota + 1
	SavedLocal
)

// Reply is the outcome of a Request. With an error, the other fields may be empty.
type Reply struct {
	Err             *Error
	Result          []byte
	Session         string
	Node            string // where the function ran
	Level           Level
	Epoch, Version  uint64 // the version rises with every write
	Saved           Saved
	FunctionVersion uint64
	Created         bool // this call gave birth to the group
	MayHaveCreated  bool // it asked for a birth, and ended before it heard what came of that
	Absent          bool // its group doesn't exist, and it might not create one
	Sole            bool // as its Request is. Whoever takes the reply to a caller sets it: see MaybeApplied
	Path            Path
	Allowance       time.Duration // for being on time, at the entry; zero stands for UsualAllowance
	Timing          Timing        // zero unless the request was Timed
}

// Path records what slowed a call down, so that every late answer can be given a cause.
type Path uint8

// The flags of a Path.
const (
	ColdRoute Path = 1 << iota // the entry had to ask where the group is
	Rerouted                   // the first node tried was not the owner
	Retried                    // the entry sent the call more than once
	Failover                   // the call waited for a takeover
	CaughtUp                   // a copy or site was missing or behind, so the owner answered
	Stopped                    // the owner has stored the Stops of the call's Order, if the call is saved or out of turn
)
