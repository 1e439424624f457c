// Package guest is the SDK for writing Tagalong functions in Go.
//
// A program declares its functions while it initializes, and leaves main empty:
//
//	var counter = guest.Define("counter", guest.Strict).
//		Write("add", guest.AnyPlayer, add).
//		Read("get", guest.AnyPlayer, get)
//
//	func main() {}
//
// Every call starts from the memory that initialization left. Only what it stores through its [Call] lasts.
package guest

import (
	"errors"
	"strconv"
	"time"

	"tagalong/guest/internal/abi"
)

// Level is the consistency of a group.
type Level string

// The levels.
const (
	Strict  Level = "strict"  // linearizable
	Bounded Level = "bounded" // reads may lag, within a bound
	Causal  Level = "causal"  // read at the nearest site; a session sees its own writes, and their causes
)

// Access says which players may call a method. The admin, groups and timers may call any.
type Access int

// The kinds of access.
const (
	NoPlayers Access = iota
	OwnPlayer        // the player whose ID is the group's name, or the part of it before the first "/"
	AnyPlayer
)

// Handler runs a method. After an error or a panic the caller gets its text, and the call has no effect.
// Package typed makes Handlers from functions over structs.
type Handler func(c *Call) (result []byte, err error)

// Function is a named set of methods.
type Function struct {
	name     string
	level    Level
	bound    time.Duration
	deadline time.Duration
	lifespan time.Duration
	local    string
	outdated bool // it has declared LocalWrites
	feed     bool
	readers  []string // of a complete feed
	methods  []method

	migrations []string
	attendedBy string // a read
	grace      time.Duration
}

type method struct {
	name    string
	write   bool
	access  Access
	handler Handler
}

// hookName is the name under which a Migrate hook counts among the migrations.
const hookName = "migrate"

var functions []*Function

// Define declares a function, and the level at which its groups are created.
func Define(name string, level Level) *Function {
	if find(name) != nil {
		panic("guest: function " + name + " is defined twice")
	}
	f := &Function{name: name, level: level}
	functions = append(functions, f)
	return f
}

func find(name string) *Function {
	for _, f := range functions {
		if f.name == name {
			return f
		}
	}
	return nil
}

// aboveZero refuses a setting that the manifest would take for none.
func (f *Function) aboveZero(setting string, d time.Duration) time.Duration {
	if d <= 0 {
		panic("guest: the " + setting + " of function " + f.name + " must be above 0: leave it out for the default")
	}
	return d
}

// Bound sets how far the reads of a bounded group may lag. The default is two seconds.
func (f *Function) Bound(lag time.Duration) *Function {
	f.bound = f.aboveZero("Bound", lag)
	return f
}

// Deadline says how soon a player should have an answer. The default is 30 ms. It guides where groups are kept, and fails no call.
func (f *Function) Deadline(within time.Duration) *Function {
	f.deadline = f.aboveZero("Deadline", within)
	return f
}

// Lifespan has each group deleted for good, so long after its first write. A group stays for as long as it has
// a message or a request to send, a failure that is kept, or a timer that rings once.
func (f *Function) Lifespan(span time.Duration) *Function {
	f.lifespan = f.aboveZero("Lifespan", span)
	return f
}

// LocalKeys lets a site that is cut off take some writes of a causal group: those that read nothing, and put or delete one key with this prefix.
// Such a write rests on that one disk until the site is back, so declare it for state that soon replaces itself, such as positions.
// A player may write only the prefix and its own ID in a cut, for 15 minutes at most. Of two writes to such a key, the later request ID wins,
// and Add fails on it.
func (f *Function) LocalKeys(prefix string) *Function {
	if prefix == "" {
		panic("guest: the prefix of " + f.name + "'s local keys is empty")
	}
	f.local = prefix
	return f
}

// LocalWrites has no effect, but for a warning at each deploy.
//
// Deprecated: declare [Function.LocalKeys].
func (f *Function) LocalWrites() *Function {
	f.outdated = true
	return f
}

// Feed has the platform report every committed write of the function's groups, for `tagalong changes` and other readers.
// The feed keeps recent changes. It never holds up a call, and a reader that has missed some is told so.
func (f *Function) Feed() *Function {
	f.feed = true
	return f
}

// CompleteFeed is Feed for named readers that must miss nothing. No change is dropped until each has acknowledged it.
// If they stay away for so long that the feed fills, writes are in the end refused.
func (f *Function) CompleteFeed(reader string, others ...string) *Function {
	f.feed, f.readers = true, append([]string{reader}, others...)
	return f
}

// Attendance tells a function who is in a group. See [Function.Attendance].
type Attendance struct {
	// Watch names a read. A player is present while a client of hers watches it on the group.
	Watch string
	// Grace is how long she may be away, as in a tunnel, and not leave: from 3 s to an hour. The default is 10 s.
	Grace time.Duration
	// Joined and Left are writes, whose Caller is the player. One that fails has no effect, and is tried again for as long as it is due.
	Joined, Left func(c *Call) error
}

// Attendance has the function told when a player joins a group and when she leaves it: by turns, and once each.
// A change of cell or of entry is no leave, and the group isn't written while she stays.
func (f *Function) Attendance(a Attendance) *Function {
	if a.Watch == "" || a.Joined == nil || a.Left == nil {
		panic("guest: the Attendance of function " + f.name + " needs Watch, Joined and Left")
	}
	f.attendedBy, f.grace = a.Watch, a.Grace
	return f.Write("$attendance.joined", NoPlayers, withNoResult(a.Joined)).Write("$attendance.left", NoPlayers, withNoResult(a.Left))
}

func withNoResult(run func(c *Call) error) Handler {
	return func(c *Call) ([]byte, error) { return nil, run(c) }
}

// Read declares a method that changes nothing.
func (f *Function) Read(name string, access Access, handler Handler) *Function {
	return f.declare(method{name, false, access, handler})
}

// Write declares a method that may change state, send messages and set timers.
func (f *Function) Write(name string, access Access, handler Handler) *Function {
	return f.declare(method{name, true, access, handler})
}

// Migration adds a step that converts the state which earlier code has left. Before a group's next call, the steps
// that it hasn't had run in the order of their declaration, each once. A new group needs none.
//
// The list may only grow: a deploy or a rollback that drops, renames or reorders a step is refused. A step's body may change.
func (f *Function) Migration(name string, step func(c *Call) error) *Function {
	f.migrations = append(f.migrations, name)
	return f.Write("$"+name, NoPlayers, withNoResult(step))
}

// Migrate declares a hook that runs on a group before its first call under another version of the function, so no deploy can be rolled back.
// Once the function has a Migration, the hook is its first, named "migrate": it runs once more on each group, and never again.
//
// Deprecated: use [Function.Migration]. A function that has been deployed with a hook keeps it.
func (f *Function) Migrate(hook func(c *Call, from, to uint64) error) *Function {
	return f.Write("$"+hookName, NoPlayers, func(c *Call) ([]byte, error) {
		argument := string(c.Argument())
		return nil, hook(c, numberAfter(argument, `"from"`), numberAfter(argument, `"to"`))
	})
}

func (f *Function) declare(m method) *Function {
	if f.method(m.name) != nil {
		panic("guest: method " + m.name + " is declared twice")
	}
	f.methods = append(f.methods, m)
	return f
}

func (f *Function) method(name string) *method {
	for i := range f.methods {
		if m := &f.methods[i]; m.name == name {
			return m
		}
	}
	return nil
}

// Serve runs one call for package guesttest.
func (f *Function) Serve(host abi.Host) ([]byte, error) {
	return f.serve(&Call{host: host}, string(host.Input(abi.Method)))
}

func (f *Function) serve(c *Call, name string) ([]byte, error) {
	m := f.method(name)
	if m == nil {
		return nil, errors.New("there is no method " + strconv.Quote(name))
	}
	return m.handler(c)
}
