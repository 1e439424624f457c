package sim

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/segmentio/encoding/json"

	"tagalong/guest/entry"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/state"
)

// runner is a function.Runner for the native functions of functions.go. A module's name is its release: all hold the same code.
type runner struct {
	*Process
	loaded map[string]bool
}

func (r *runner) Loaded(module string) bool { return r.loaded[module] }

func (r *runner) Load(module string, done func(error)) {
	r.mustBeInTurn()
	r.After(Between(r.Rand, time.Millisecond, r.LoadTime), func() {
		r.postExpress(func() {
			if r.CantLoad {
				done(errors.New("no space left on device"))
				return
			}
			if r.Chance(r.Net.drop) {
				done(errors.New("the module could not be fetched"))
				return
			}
			r.loaded = maps.Clone(r.loaded) // an early turn keeps the last
			r.loaded[module] = true
			done(nil)
		})
	})
}

func (*runner) Overturn(*function.Invocation, *call.Error) {}

func (r *runner) Try(inv *function.Invocation) (function.Outcome, bool) {
	r.mustBeInTurn()
	return r.try(inv, r.Chance(r.SlowCalls))
}

func (r *runner) try(inv *function.Invocation, slow bool) (function.Outcome, bool) {
	if slow {
		if inv.MayStepAside && inv.Seed%2 == 0 {
			inv.Aside = r.SlowTime
		}
		return function.Outcome{}, false
	}
	r.work(r.Cpu.costOf(inv))
	return r.run(inv), true
}

func (r *runner) Run(inv *function.Invocation, done func(function.Outcome)) {
	r.mustBeInTurn()
	r.Stats["slow calls"]++
	r.After(Between(r.Rand, r.SlowTime/8, r.SlowTime), func() {
		if r.alive() {
			outcome := r.run(inv)
			r.postExpress(func() { done(outcome) })
		}
	})
}

func (r *runner) run(inv *function.Invocation) function.Outcome {
	if !r.loaded[inv.Code.Module] {
		r.Failf("%s ran module %q before loading it", r.Name, inv.Code.Module)
	}
	m, ok := Functions[inv.Code.Export].Methods[inv.Method]
	if !ok || m.Write != inv.Write {
		r.Failf("%s ran %s of %s with write=%v", r.Name, inv.Method, inv.Code.Export, inv.Write)
	}
	keys := &readState{State: inv.State}
	c := &Invocation{Invocation: inv, World: r.World, State: keys}
	bare := inv.Method == function.JoinedMethod || inv.Method == function.LeftMethod
	if err := json.Unmarshal(inv.Argument, &c.Arg); err != nil && !bare {
		r.Failf("%s ran %s with argument %q: %v", r.Name, inv.Method, inv.Argument, err)
	}
	result := m.Run(c)
	if result != nil {
		c.tag(result)
	}
	r.Tracef(r.Name, "runs %s %s %.80s: %.80s", inv.Group, inv.Method, inv.Argument, Encode(result))
	if c.Overruns {
		return function.Outcome{Err: call.Errorf(call.Overloaded, "it ran for too long"), Overran: true}
	}
	if result == nil {
		return function.Outcome{Err: call.Errorf(call.FunctionError, "refused%s", c.Reason), Observed: c.observed}
	}
	return function.Outcome{Result: Encode(result), Effects: c.Effects, Shareable: !c.personal, Observed: c.observed, Blind: !keys.read && !c.askedTime && !c.readConfig, ReadConfig: c.readConfig}
}

func Encode(value any) []byte {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return text
}

// Invocation is what a native method sees. It doesn't see its own effects.
type Invocation struct {
	*function.Invocation
	State   function.State
	World   *World
	Arg     Argument
	Effects []function.Effect

	personal   bool
	observed   int64
	askedTime  bool
	readConfig bool
	Reason     string // of a refusal
	Overruns   bool   // the limit on its time
}

// readState notes whether a run has read a key.
type readState struct {
	function.State
	read bool
}

func (s *readState) reading() function.State {
	s.read = true
	return s.State
}

func (s *readState) Entry(key string) (entry.Entry, bool) { return s.reading().Entry(key) }

func (s *readState) Get(key string) ([]byte, bool) { return s.reading().Get(key) }

func (s *readState) Scan(prefix, from string, visit func(key, value []byte) bool) {
	s.reading().Scan(prefix, from, visit)
}

func (s *readState) Entries(prefix, from string, visit func(key []byte, e entry.Entry) bool) {
	s.reading().Entries(prefix, from, visit)
}

func (c *Invocation) Millis() int64 {
	c.askedTime = true
	return c.EndOf(0)
}

// EndOf dates a lifetime, which leaves a run blind.
func (c *Invocation) EndOf(lifetime int64) int64 {
	c.observed = c.Now.UnixMilli()
	return c.observed + lifetime
}

func (c *Invocation) CalledBy() call.Caller {
	c.personal = true
	return c.Caller
}

func (c *Invocation) Emit(e function.Effect) { c.Effects = append(c.Effects, e) }

func (c *Invocation) Text(key string) *string {
	if value, ok := c.State.Get(key); ok {
		return new(string(value))
	}
	return nil
}

func (c *Invocation) Count(key string) int64 {
	value, _ := c.State.Get(key)
	return function.Counter(value)
}

func (c *Invocation) Put(key, value string) {
	c.Emit(function.Effect{Op: function.Put, Key: key, Value: []byte(value)})
}

func (c *Invocation) SetCount(key string, n int64) {
	c.Put(key, string(binary.LittleEndian.AppendUint64(nil, uint64(n))))
}

func (c *Invocation) Add(key string, n int64) int64 {
	old, _ := c.State.Entry(key)
	c.Emit(function.Effect{Op: function.Add, Key: key, N: n, At: old.Expires})
	return c.Count(key) + n
}

// Collect gives the keys under a prefix, without it. Among them are those that have ended and wait for the sweep,
// so that an audit can demand their removal. No call may see those.
func Collect[T any](c *Invocation, prefix string, read func([]byte) T) map[string]T {
	found, order := map[string]T{}, []string{}
	c.State.Scan(prefix, "", func(key, value []byte) bool {
		found[string(key[len(prefix):])], order = read(value), append(order, string(key))
		return true
	})
	if !slices.IsSorted(order) || len(order) != len(found) {
		c.World.Failf("a scan of %s gave keys out of order, or twice: %q", c.Group, order)
	}
	c.checkIndex(prefix)
	if values, ok := c.Invocation.State.(*state.Values); ok {
		state.Values{Keys: values.Keys}.Entries(prefix, "", func(key []byte, e entry.Entry) bool {
			if e.Ended(c.Now.UnixMilli()) {
				if slices.Contains(order, string(key)) {
					c.World.Failf("a scan of %s gave %q after its end", c.Group, key)
				}
				found[string(key[len(prefix):])] = read(e.Bytes)
			}
			return true
		})
	}
	return found
}
