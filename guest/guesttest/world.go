// Package guesttest runs functions in an ordinary Go test, with no cluster and no WebAssembly.
//
// A World keeps the platform's rules for access, atomic calls, expiry, messages, requests, timers and attendance. It has one replica of
// each group, applies no limits, and doesn't reset package variables between calls as the platform does.
package guesttest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"tagalong/guest"
)

// Why a call may not run.
var (
	ErrForbidden = errors.New("forbidden") // the method is closed to that player
	ErrNotFound  = errors.New("not found") // there is no such function or method, or the group was deleted
)

// World holds functions, their groups, and a clock that moves only when told to.
type World struct {
	// Hold keeps messages back until Deliver is called. Otherwise they arrive before the call that sent them returns.
	Hold bool

	t         testing.TB // nil in a world of compiled functions
	ctx       context.Context
	logf      func(format string, args ...any)
	functions map[string]*deployment
	groups    map[string]*group // by FUNCTION/GROUP
	deleted   map[string]bool
	began     map[string]int64 // the life spans of groups, in Unix milliseconds
	endpoints map[string]http.Handler
	config    map[string]string
	messages  []*chore
	attendees map[attendeeKey]*attendee
	changes   map[string][]Change // by function
	fullFeeds map[string]bool     // likewise
	now       time.Time
	random    *rand.Rand
	modules   string // a folder for those that Cost compiles
}

type deployment struct {
	export      string // the function's name in its own code
	serve       func(*host) ([]byte, error)
	version     uint64
	Level       guest.Level `json:"consistency"`
	LocalKeys   string      `json:"local_keys"`
	Feed        bool
	FeedReaders []string      `json:"feed_readers"`
	Lifespan    time.Duration `json:"lifespan_ns"`
	Attendance  struct {
		Watch string
		Grace time.Duration `json:"grace_ns"`
	}
	// Migrations is empty if the function has only a Migrate hook.
	Migrations []string
	Methods    map[string]struct {
		Write  bool
		Access guest.Access
	}
}

type request struct {
	group, method string
	argument      []byte
	caller        guest.Caller
	skippedTicks  int64
}

// New makes a World with each function deployed under its own name.
func New(t testing.TB, functions ...*guest.Function) *World {
	w := NewForCompiled(t.Context(), t.Logf)
	w.t = t
	for _, f := range functions {
		w.Deploy(f.Name(), f)
	}
	return w
}

// NewForCompiled makes a World that belongs to no Go test. See Compiled.
func NewForCompiled(ctx context.Context, logf func(format string, args ...any)) *World {
	return &World{
		ctx: ctx, logf: logf, config: map[string]string{}, functions: map[string]*deployment{}, groups: map[string]*group{}, deleted: map[string]bool{}, endpoints: map[string]http.Handler{},
		now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), random: rand.New(rand.NewPCG(1, 2)), changes: map[string][]Change{}, fullFeeds: map[string]bool{}, began: map[string]int64{},
		attendees: map[attendeeKey]*attendee{},
	}
}

// Now gives the world's time.
func (w *World) Now() time.Time { return w.now }

// Deploy makes f the next version of the named function. Groups migrate at their next call,
// and the function's failed messages and timers are tried again. It fails the test unless f's migrations begin with the current ones.
func (w *World) Deploy(name string, f *guest.Function) {
	w.t.Helper()
	if err := w.deploy(name, f.Name(), f.Manifest(), func(h *host) ([]byte, error) { return f.Serve(h) }); err != nil {
		w.t.Fatalf("%v", err)
	}
}

func (w *World) deploy(name, export string, manifest []byte, serve func(*host) ([]byte, error)) error {
	d := &deployment{export: export, serve: serve, version: 1}
	if err := json.Unmarshal(manifest, d); err != nil {
		return err
	}
	if last := w.functions[name]; last != nil {
		d.version = last.version + 1
		if had, has := last.steps(), d.steps(); len(has) < len(had) || !slices.Equal(has[:len(had)], had) {
			return fmt.Errorf("the migrations of %s must begin with %q, and this version has %q", name, had, has)
		}
	}
	w.functions[name] = d
	w.planAll()
	w.retry(name)
	return nil
}

// Call calls a method of FUNCTION/GROUP as the admin.
func (w *World) Call(group, method, argument string) (result string, err error) {
	return w.CallBy(guest.Caller{}, group, method, argument)
}

// CallAs calls a method of FUNCTION/GROUP as a player.
func (w *World) CallAs(player, group, method, argument string) (result string, err error) {
	return w.CallBy(guest.Caller{Kind: guest.Player, ID: player}, group, method, argument)
}

// CallBy calls a method of FUNCTION/GROUP as anyone, such as another group.
func (w *World) CallBy(caller guest.Caller, group, method, argument string) (result string, err error) {
	answer, err := w.run(request{group: group, method: method, argument: []byte(argument), caller: caller})
	w.settle()
	return string(answer), err
}

// Want calls a method as the admin, and fails the test unless it gives this result.
func (w *World) Want(group, method, argument, want string) {
	w.t.Helper()
	if got, err := w.Call(group, method, argument); err != nil || got != want {
		w.t.Fatalf("%s %s %s gave %s, %v; want %s", group, method, argument, got, err, want)
	}
}

// deploymentOf gives the code of FUNCTION/GROUP.
func (w *World) deploymentOf(group string) (*deployment, error) {
	function, name, _ := strings.Cut(group, "/")
	d := w.functions[function]
	if d == nil || name == "" {
		return nil, fmt.Errorf("%w: %q is not FUNCTION/GROUP for a function of this world", ErrNotFound, group)
	}
	if w.deleted[group] {
		return nil, fmt.Errorf("%w: group %q was deleted", ErrNotFound, group)
	}
	return d, nil
}

func (w *World) run(r request) ([]byte, error) {
	function, name, _ := strings.Cut(r.group, "/")
	d, err := w.deploymentOf(r.group)
	if err != nil {
		return nil, err
	}
	method, ok := d.Methods[r.method]
	if !ok || strings.HasPrefix(r.method, "$") {
		return nil, fmt.Errorf("%w: function %q has no method %q", ErrNotFound, function, r.method)
	}
	owner, _, _ := strings.Cut(name, "/")
	if r.caller.Kind == guest.Player && method.Access != guest.AnyPlayer && (method.Access != guest.OwnPlayer || owner != r.caller.ID) {
		return nil, ErrForbidden
	}
	if method.Write && w.feedIsFull(r.group) {
		return nil, ErrFeedFull
	}
	if err := w.migrate(r.group); err != nil {
		return nil, err
	}
	return w.transact(d, r)
}
