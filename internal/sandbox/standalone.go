package sandbox

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"tagalong/guest/entry"
	"tagalong/internal/function"
)

// Standalone runs calls outside any node, one at a time, with a node's limits. It is for test kits, and any goroutine may use it.
type Standalone struct {
	turn    sync.Mutex
	runner  *Runner
	posted  chan func()
	logged  []string
	modules sync.Map // their bytes, by hash
}

// StandaloneRun is a call's outcome, its cost, and the lines that it logged.
type StandaloneRun struct {
	function.Outcome
	Fuel uint64
	CPU  time.Duration
	Log  []string
}

// NewStandalone keeps compiled modules in cacheDir.
func NewStandalone(cacheDir string) (s *Standalone, err error) {
	s = &Standalone{posted: make(chan func(), 16)}
	s.runner, err = New(Config{
		CacheDir: cacheDir,
		Post:     func(callback func()) { s.posted <- callback },
		Log:      func(line LogLine) { s.logged = append(s.logged, line.Text) },
		Fetch: func(_ context.Context, hash string) ([]byte, error) {
			added, _ := s.modules.Load(hash)
			binary, _ := added.([]byte)
			return binary, nil
		},
	})
	return s, err
}

// Add checks a module as a deploy does, and lets its functions run.
func (s *Standalone) Add(ctx context.Context, binary []byte) (Module, error) {
	module, err := s.runner.Validate(ctx, binary)
	if err == nil {
		s.modules.Store(module.Hash, binary)
	}
	return module, err
}

// Run runs a call to its end.
func (s *Standalone) Run(inv *function.Invocation) (run StandaloneRun) {
	s.turn.Lock()
	defer s.turn.Unlock()
	before, ended := s.runner.method(inv).Cost, false
	s.runner.Run(inv, func(o function.Outcome) { run.Outcome, ended = o, true })
	for !ended {
		(<-s.posted)()
	}
	cost := s.runner.method(inv).Minus(before)
	run.Fuel, run.CPU, run.Log, s.logged = cost.Fuel, cost.CPU, s.logged, nil
	return run
}

// Close waits for the call that is running. No other may follow.
func (s *Standalone) Close() {
	s.turn.Lock()
	s.runner.Close()
}

// StateOf gives a group with these keys, which must not change while it is in use.
func StateOf(keys map[string]entry.Entry) function.State {
	return mapState{keys: keys, sorted: sync.OnceValue(func() []string { return slices.Sorted(maps.Keys(keys)) })}
}

type mapState struct {
	noState // a guest reads only entries
	keys    map[string]entry.Entry
	sorted  func() []string
}

func (s mapState) Entry(key string) (entry.Entry, bool) {
	e, ok := s.keys[key]
	return e, ok
}

func (s mapState) Entries(prefix, from string, visit func([]byte, entry.Entry) bool) {
	first, _ := slices.BinarySearch(s.sorted(), max(prefix, from))
	for _, key := range s.sorted()[first:] {
		if !strings.HasPrefix(key, prefix) || !visit([]byte(key), s.keys[key]) {
			return
		}
	}
}
