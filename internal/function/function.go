// Package function is the contract between a node and whatever runs its functions.
package function

import (
	"strings"
	"time"

	"tagalong/guest/entry"
	"tagalong/internal/call"
)

// Access says which players may call a method. The admin, groups and timers may call any.
type Access uint8

// The default refuses players.
const (
	NoPlayers Access = iota
	OwnPlayer        // the player whose ID is the group's name, or the part of it before the first "/"
	AnyPlayer
)

// Allows reports whether caller may use a method with this access on the named group.
func (a Access) Allows(caller call.Caller, group string) bool {
	if caller.Kind != call.Player || a == AnyPlayer {
		return true
	}
	owner, _, _ := strings.Cut(group, "/")
	return a == OwnPlayer && owner == caller.ID
}

// Method is one entry point of a function.
type Method struct {
	Write  bool   `json:"write"`
	Access Access `json:"access"`
}

// Manifest is what a function declares about itself.
type Manifest struct {
	Level   call.Level        `json:"consistency"`
	Bound   time.Duration     `json:"bound_ns,omitempty"` // for bounded groups; zero means call.DefaultBound
	Methods map[string]Method `json:"methods"`
	// LocalKeys, unless empty, is the prefix of the keys that have stamps in a causal group, and that a cut-off site may write.
	LocalKeys string `json:"local_keys,omitempty"`
	// LocalWrites is what modules declared before there were LocalKeys. It has no effect, and a deploy warns of that.
	LocalWrites bool `json:"local_writes,omitempty"`
	// Feed has the platform report every committed write.
	Feed bool `json:"feed,omitempty"`
	// FeedReaders, unless empty, make the feed complete: it drops no change until each of them has acknowledged it.
	FeedReaders []string `json:"feed_readers,omitempty"`
	// Deadline is how soon a player should have an answer. Zero means call.DefaultDeadline.
	Deadline time.Duration `json:"deadline_ns,omitempty"`
	// Lifespan, unless zero, is how long after its first write a group is deleted.
	Lifespan time.Duration `json:"lifespan_ns,omitempty"`
	// Migrations names the steps that convert a group's state, in order. Each is the method that MigrationMethod gives.
	Migrations []string `json:"migrations,omitempty"`
	// Attendance, if it is Declared, has the function told when players join and leave.
	Attendance Attendance `json:"attendance,omitzero"`
}

// Code locates a function's code. One module may hold several functions.
type Code struct {
	Module string `json:"module"` // SHA-256, in hex
	Export string `json:"export"` // the function's name inside the module
}

// Deployment is one version of a named function. A rollback is a new version with earlier code.
type Deployment struct {
	Name     string   `json:"name"`
	Version  uint64   `json:"version"`
	Code     Code     `json:"code"`
	Manifest Manifest `json:"manifest"`
	Stage    *Stage   `json:"stage,omitempty"`
	// Rollback says that a rollback or a restore has made it. It is false unless it is Listed.
	Rollback bool `json:"rollback,omitempty"`
	// Recent is false of a version that the first or the second release deployed.
	Recent bool `json:"recent,omitempty"`
	// Listed says that it was deployed once the cluster had lists of migrations, at version.Fourth.
	Listed bool `json:"listed,omitempty"`
	// Unaware, in the answer to a deploy that narrows access, names the nodes that may not have heard of it.
	Unaware []string `json:"unaware,omitempty"`
	// Left, in the answer to a deploy, names the functions of its module that it didn't ship.
	// In the answer to a module's rollback or a withdrawal, it names those that go on running that module.
	Left []string `json:"left,omitempty"`
	// Barrier is that of the restore that asks for it, if one does. It isn't kept.
	Barrier uint64 `json:"-"`
	// Unlisted has a restore bring back a version that wasn't Listed. It isn't kept.
	Unlisted bool `json:"-"`
	// DeployedAt is in Unix milliseconds, and zero if an earlier release didn't store it. Only a catalog's versions have it.
	DeployedAt int64 `json:"-"`
	// Secret keys the randomness of runs that another node may repeat. It is zero before version.Third.
	Secret Secret `json:"-"`
	// rollsBackTo is the first version that had the same code, or zero. Append sets it.
	rollsBackTo uint64
	// lastHook is LastHook. Append sets it.
	lastHook uint64
	// hooks says which hooks its states have had, and which its code takes. Append sets it.
	hooks hookRange
	// shared takes the place of the Manifest's Methods once Append has added a later version. See Method and Whole.
	shared *sharedMethods
}

// State is a group's keys as they stood when a call began. The slices it gives are valid until its next use.
type State interface {
	Entry(key string) (e entry.Entry, ok bool)
	// Entries visits, in order, the keys that have the prefix and are at least from, until visit returns false.
	// Visit must not use the State.
	Entries(prefix, from string, visit func(key []byte, e entry.Entry) bool)
	// Get and Scan give the entries' bytes alone.
	Get(key string) (value []byte, ok bool)
	Scan(prefix, from string, visit func(key, value []byte) bool)
}

// Invocation is all that one run of a method can see.
type Invocation struct {
	Code     Code
	Group    call.Group
	Method   string
	Write    bool // a read that makes an effect fails
	Argument []byte
	Caller   call.Caller
	Now      time.Time
	Seed     uint64 // of the call's randomness
	State    State  // the runner lays the call's own effects over it
	Index    Index  // of that State, or nil
	Config   Config

	// HashSeed, unless zero, stands for Seed in a runtime's own hashing, on which even a blind run may depend.
	HashSeed uint64
	// Private says that no other node will repeat the run from its Seed, so its randomness depends on a secret of this one.
	Private bool
	Secret  Secret // its deployment's, for a run that isn't private

	SkippedTicks int64 // of the repeating timer that calls: those that fell due since its last call, besides this one

	// The method can't see these.
	Timeout time.Duration // of its caller, or zero if none waits
	Version uint64        // of the function, whose Code this is
	Staged  bool          // it is the code of that version's Stage
	ID      RequestID

	// MayStepAside lets Try leave a call to Run although it fits a turn, to spare a busy node's loop.
	MayStepAside bool
	StateBytes   int64 // on which the cost of that depends
	// Aside is set by a Try that does so, to the time that the run should take. Run must follow at once, and keeps the Invocation.
	Aside time.Duration
}

// A RequestID is in the form in which a group keeps it, which only the node can read.
type RequestID string

// MostCopiedBytes is the largest state that is copied for a call that steps aside. A larger one takes a snapshot of the disk.
const MostCopiedBytes = 64 << 10

// Op is the kind of an Effect.
type Op uint8

// The effects, and the fields that each uses.
const (
	Put         Op = iota + 1 // Key, Kind, Value; with At, the key expires then; N is its lifetime, if that is what the method gave
	Delete                    // Key
	Add                       // Key, N; At is the counter's end, as the call saw it
	Send                      // To, Method, Value; with Key, that method of the sender takes an endpoint's response, or a message whose receiver is gone
	SetTimer                  // Key is its name; Method, Value, At; with N, it repeats every N milliseconds
	CancelTimer               // Key
	AddFor                    // as Add, and a counter that has no end gets At
)

// Effect is one change that a write asks for. Effects apply in order, all or none.
type Effect struct {
	Op     Op
	Kind   entry.Kind
	Key    string
	Value  []byte
	N      int64
	At     int64 // Unix milliseconds
	To     call.Group
	Method string
	Stamp  [24]byte // of a put or a delete of a local key. The node fills it in, after the run
}

// Counter reads the bytes of a counter: eight bytes, little-endian. Anything else counts as zero.
func Counter(value []byte) int64 {
	if len(value) != 8 {
		return 0
	}
	return entry.Binary(value)
}

// Outcome is the end of one run. It owns its slices. With an error there are no effects.
type Outcome struct {
	Result  []byte
	Effects []Effect
	Err     *call.Error
	// Shareable says that the run succeeded without asking for its caller or for randomness, so any caller would have got this result.
	Shareable bool
	// Blind says that it read no key, and asked for no time, randomness or config, so all its runs with one HashSeed are alike. A lifetime doesn't count.
	Blind bool
	// ReadConfig says that the outcome may change with the config, or with its dates. That doesn't count as Observed: nodes differ in their config anyway.
	ReadConfig bool
	// Overran says that Err is the limit on a run's time.
	Overran bool
	// Observed is the run's Now in Unix milliseconds if the outcome may depend on it, and otherwise zero.
	Observed int64
}

// MayDrift reports whether the same run on the same state may later give another result.
func (o *Outcome) MayDrift() bool { return o.Observed != 0 || o.ReadConfig }

// Runner runs functions for one node. The node calls it, and is called back, only within its turns.
type Runner interface {
	// Loaded reports whether the module can run at once.
	Loaded(module string) bool
	// Load makes the module ready, and calls done in a later turn.
	Load(module string, done func(error))
	// Try runs a call within the turn, and gives up if it would hold the node for long.
	Try(inv *Invocation) (outcome Outcome, finished bool)
	// Run runs a call beside the node with its full limits, and calls done in a later turn.
	// The invocation's State is safe on another goroutine.
	Run(inv *Invocation, done func(Outcome))
	// Overturn says that the node has dropped a run which succeeded. It then counts as a crash if why is one, and otherwise not at all.
	Overturn(inv *Invocation, why *call.Error)
}

// Opens reports whether the caller may use any method of the named group.
func (m Manifest) Opens(caller call.Caller, group string) bool {
	for _, method := range m.Methods {
		if method.Access.Allows(caller, group) {
			return true
		}
	}
	return false
}

// Narrows reports whether some player may no longer make a call that an earlier manifest allowed.
func (m Manifest) Narrows(earlier Manifest) bool {
	for name, method := range earlier.Methods {
		if m.Methods[name].Access < method.Access {
			return true
		}
	}
	return false
}
