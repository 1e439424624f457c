package sim

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
)

// Places is a causal function with local keys. Each write stores its own number, so a read shows which have won.
// Set and clear may be portable. Swap reads first, and both writes two keys. Lat is a lifetime in milliseconds.
const (
	places       = "places"
	placesPrefix = "p/"
	// These releases pad their values, have other local keys, read before a set, set another key, and migrate. All others are alike.
	PaddingRelease, OtherPrefixRelease, ReadingRelease, MovedRelease, MigratingRelease = 4, 5, 6, 7, 8
	// newForm ends the values that the last of them writes.
	newForm = '\t'
)

func init() {
	set := func(c *Invocation, key string) Object {
		switch c.Code.Module {
		case placesModule(ReadingRelease):
			c.Text(placesPrefix + key)
		case placesModule(MovedRelease):
			key += "'"
		}
		c.noteCode()
		e := function.Effect{Op: function.Put, Key: placesPrefix + key, Value: []byte(strconv.FormatInt(c.Arg.N, 10) + strings.Repeat(" ", c.Arg.Limit))}
		switch c.Code.Module {
		case placesModule(PaddingRelease):
			e.Value = append(e.Value, ' ')
		case placesModule(MigratingRelease):
			e.Value = append(e.Value, newForm)
		}
		if e.N = c.Arg.Lat; e.N > 0 {
			e.At = c.EndOf(e.N)
		}
		c.Emit(e)
		return Object{}
	}
	Functions[places] = Native{call.Causal, "all", map[string]Method{
		"set": {true, func(c *Invocation) Object { return set(c, c.Arg.Key) }},
		"swap": {true, func(c *Invocation) Object {
			c.Text(placesPrefix + c.Arg.Key)
			return set(c, c.Arg.Key)
		}},
		"both": {true, func(c *Invocation) Object {
			set(c, c.Arg.Item)
			return set(c, c.Arg.Key)
		}},
		"clear": {true, func(c *Invocation) Object {
			c.noteCode()
			c.Emit(function.Effect{Op: function.Delete, Key: placesPrefix + c.Arg.Key})
			return Object{}
		}},
		"add": {true, func(c *Invocation) Object { return Object{"count": c.Add(c.Arg.Key, 1)} }},
		"all": {false, func(c *Invocation) Object {
			values, oldForm := map[string]json.RawMessage{}, false
			c.State.Scan(placesPrefix, "", func(key, value []byte) bool {
				values[string(key[len(placesPrefix):])] = slices.Clone(value)
				oldForm = oldForm || value[len(value)-1] != newForm
				return true
			})
			if oldForm && c.Code.Module == placesModule(MigratingRelease) {
				if _, migrated := c.State.Get("migrations"); !migrated {
					c.World.Failf("the release that migrates reads a value of %s that another has written, with no migration", c.Group)
				}
			}
			c.checkIndex(placesPrefix)
			return Object{"values": values}
		}},
		function.MigrateMethod: {true, func(c *Invocation) Object { return Object{"migrations": c.Add("migrations", 1)} }},
	}}
}

func placesModule(release int) string { return "release" + strconv.Itoa(release) }

// noteCode finds the writes that two releases have run, be it only for a trial.
func (c *Invocation) noteCode() {
	if t := c.World.plazas[c.Group]; t != nil && c.Arg.N > 0 && c.Arg.N <= int64(len(t.Moves)) {
		m := t.Moves[c.Arg.N-1]
		t.clashed, m.ranBy = t.clashed || cmp.Or(m.ranBy, c.Code.Module) != c.Code.Module, c.Code.Module
	}
}

func (p *Plan) PlacesDeployment(release int) func(*node.Node, func(*call.Error)) {
	manifest := function.Manifest{Level: call.Causal, LocalKeys: placesPrefix, Feed: p.Fed, FeedReaders: p.FeedReaders, Methods: map[string]function.Method{}}
	for name, m := range Functions[places].Methods {
		manifest.Methods[name] = function.Method{Write: m.Write, Access: function.AnyPlayer}
	}
	if manifest.Methods[function.MigrateMethod] = (function.Method{Write: true}); release != MigratingRelease {
		delete(manifest.Methods, function.MigrateMethod)
	}
	if release == OtherPrefixRelease {
		manifest.LocalKeys = "q/"
	}
	return func(at *node.Node, done func(*call.Error)) {
		code := function.Code{Module: placesModule(release), Export: places}
		at.Deploy(places, code, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	}
}

// A plaza is one group of places, and all that its callers have learned of the order of its writes.
type Plaza struct {
	*World
	call.Group
	Moves    []*Move // by number, less one
	follows  map[trace][]trace
	Imported bool // an operator turns it back, so its writes have no one order
	Stamped  bool // all along, and by a time that is right
	clashed  bool // two releases have met one of its requests
}

// A move is one write.
type Move struct {
	call.Request
	Number   int
	keys     []string
	ends     time.Duration // or zero
	Portable bool
	causes   map[*Move]bool // its session's past, when it began
	saved    bool
	refused  bool // its caller was told that it was not applied
	seen     bool
	ranBy    string // a module
}

// trace is what a move leaves under one key.
type trace struct {
	*Move
	key string
}

// A view is what one session may rely on.
type view struct {
	past     map[*Move]bool // true of those that have surely run; the others have run by now if they ever do
	replaced map[trace]bool
}

func newView() view { return view{map[*Move]bool{}, map[trace]bool{}} }

func (v view) inherit(past map[*Move]bool) {
	for m, sure := range past {
		v.past[m] = v.past[m] || sure
	}
}

func (t *Plaza) inOrder(past map[*Move]bool) []*Move {
	return slices.SortedFunc(maps.Keys(past), func(a, b *Move) int { return a.Number - b.Number })
}

// wrote takes in that a move has won its keys.
func (t *Plaza) wrote(v view, m *Move) {
	v.past[m] = true
	for _, key := range m.keys {
		t.holds(v, trace{m, key})
	}
}

// holds takes in that a key has a trace, in a state with all of a view's past.
func (t *Plaza) holds(v view, now trace) {
	if v.replaced[now] {
		t.Failf("a session of %s finds write %d under %s, after it has seen that replaced or missing", t.Group, now.Number, now.key)
	}
	for _, m := range t.inOrder(v.past) {
		if old := (trace{m, now.key}); m != now.Move && slices.Contains(m.keys, now.key) && !v.replaced[old] {
			v.replaced[old] = true
			t.order(old, now, v.past[m])
		}
	}
}

func (t *Plaza) order(earlier, later trace, sure bool) {
	if t.Imported || slices.Contains(t.follows[earlier], later) {
		return
	}
	if t.Stamped && sure && earlier.Portable && later.Portable && earlier.ID > later.ID {
		t.Failf("under %s of %s, write %d has replaced %d, whose ID is higher", later.key, t.Group, later.Number, earlier.Number)
	}
	if t.precedes(later, earlier, map[trace]bool{}) {
		t.Failf("under %s of %s, writes %d and %d have each replaced the other", later.key, t.Group, later.Number, earlier.Number)
	}
	t.follows[earlier] = append(t.follows[earlier], later)
}

func (t *Plaza) precedes(from, to trace, visited map[trace]bool) bool {
	if from == to || visited[from] {
		return from == to
	}
	visited[from] = true
	return slices.ContainsFunc(t.follows[from], func(next trace) bool { return t.precedes(next, to, visited) })
}

func ValuesOf(result []byte) map[string]int {
	var all struct{ Values map[string]int }
	_ = json.Unmarshal(result, &all) // an error has no result
	return all.Values
}

// saw takes in the result of a read.
func (t *Plaza) saw(v view, values map[string]int) {
	keys := slices.Sorted(maps.Keys(values))
	for _, key := range keys {
		m := t.Moves[values[key]-1]
		if m.seen = true; m.refused || !slices.Contains(m.keys, key) {
			t.Failf("%s shows write %d under %s, which was not applied", t.Group, m.Number, key)
		}
		if !v.past[m] {
			v.inherit(m.causes)
			v.past[m] = true
		}
	}
	for _, key := range keys {
		t.holds(v, trace{t.Moves[values[key]-1], key})
	}
	for _, m := range t.inOrder(v.past) {
		for _, key := range m.keys {
			if put := (trace{m, key}); values[key] == 0 && m.Method != "clear" {
				t.lacks(v, put)
			}
		}
	}
}

// lacks takes in that a key is absent, though a put of it is in a view's past.
func (t *Plaza) lacks(v view, put trace) {
	const slack = 15 * time.Second // more than an ID's date and a node's time are off
	var cleared, ended bool
	for _, m := range t.Moves {
		if slices.Contains(m.keys, put.key) && !m.refused {
			cleared = cleared || m.Method == "clear" && !v.replaced[trace{m, put.key}]
			ended = ended || m.ends != 0 && (m.ends < t.Now+slack || t.WrongClocks || t.clocksWereWrong)
		}
	}
	if v.past[put.Move] && !cleared && !ended {
		t.Failf("a session of %s misses write %d under %s", t.Group, put.Number, put.key)
	}
	v.replaced[put] = v.replaced[put] || !ended
}
