package sim

import (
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
	// In one release, a write goes to another key. The next migrates.
	movedRelease, migratingRelease = 7, 8
)

func init() {
	set := func(c *invocation, key string) object {
		if c.Code.Module == "release"+strconv.Itoa(movedRelease) {
			key += "'"
		}
		e := function.Effect{Op: function.Put, Key: placesPrefix + key, Value: []byte(strconv.FormatInt(c.arg.N, 10) + strings.Repeat(" ", c.arg.Limit))}
		if e.N = c.arg.Lat; e.N > 0 {
			e.At = c.endOf(e.N)
		}
		c.emit(e)
		return object{}
	}
	functions[places] = native{call.Causal, "all", map[string]method{
		"set": {true, func(c *invocation) object { return set(c, c.arg.Key) }},
		"swap": {true, func(c *invocation) object {
			c.text(placesPrefix + c.arg.Key)
			return set(c, c.arg.Key)
		}},
		"both": {true, func(c *invocation) object {
			set(c, c.arg.Item)
			return set(c, c.arg.Key)
		}},
		"clear": {true, func(c *invocation) object {
			c.emit(function.Effect{Op: function.Delete, Key: placesPrefix + c.arg.Key})
			return object{}
		}},
		"add": {true, func(c *invocation) object { return object{"count": c.add(c.arg.Key, 1)} }},
		"all": {false, func(c *invocation) object {
			values := map[string]json.RawMessage{}
			c.State.Scan(placesPrefix, "", func(key, value []byte) bool {
				values[string(key[len(placesPrefix):])] = slices.Clone(value)
				return true
			})
			c.checkIndex(placesPrefix)
			return object{"values": values}
		}},
		function.MigrateMethod: {true, func(c *invocation) object { return object{"migrations": c.add("migrations", 1)} }},
	}}
}

func (p *plan) placesDeployment(release int) func(*node.Node, func(*call.Error)) {
	manifest := function.Manifest{Level: call.Causal, LocalKeys: placesPrefix, Feed: p.fed, Methods: map[string]function.Method{}}
	for name, m := range functions[places].methods {
		manifest.Methods[name] = function.Method{Write: m.write, Access: function.AnyPlayer}
	}
	if manifest.Methods[function.MigrateMethod] = (function.Method{Write: true}); release != migratingRelease {
		delete(manifest.Methods, function.MigrateMethod)
	}
	return func(at *node.Node, done func(*call.Error)) {
		code := function.Code{Module: "release" + strconv.Itoa(release), Export: places}
		at.Deploy(places, code, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	}
}

// A plaza is one group of places, and all that its callers have learned of the order of its writes.
type plaza struct {
	*world
	call.Group
	moves    []*move // by number, less one
	follows  map[trace][]trace
	imported bool // an operator turns it back, so its writes have no one order
	stamped  bool // all along, and by a time that is right
}

// A move is one write.
type move struct {
	call.Request
	number   int
	keys     []string
	ends     time.Duration // or zero
	portable bool
	causes   map[*move]bool // its session's past, when it began
	saved    bool
	refused  bool // its caller was told that it was not applied
	seen     bool
}

// trace is what a move leaves under one key.
type trace struct {
	*move
	key string
}

// A view is what one session may rely on.
type view struct {
	past     map[*move]bool // true of those that have surely run; the others have run by now if they ever do
	replaced map[trace]bool
}

func newView() view { return view{map[*move]bool{}, map[trace]bool{}} }

func (v view) inherit(past map[*move]bool) {
	for m, sure := range past {
		v.past[m] = v.past[m] || sure
	}
}

func (t *plaza) inOrder(past map[*move]bool) []*move {
	return slices.SortedFunc(maps.Keys(past), func(a, b *move) int { return a.number - b.number })
}

// wrote takes in that a move has won its keys.
func (t *plaza) wrote(v view, m *move) {
	v.past[m] = true
	for _, key := range m.keys {
		t.holds(v, trace{m, key})
	}
}

// holds takes in that a key has a trace, in a state with all of a view's past.
func (t *plaza) holds(v view, now trace) {
	if v.replaced[now] {
		t.failf("a session of %s finds write %d under %s, after it has seen that replaced or missing", t.Group, now.number, now.key)
	}
	for _, m := range t.inOrder(v.past) {
		if old := (trace{m, now.key}); m != now.move && slices.Contains(m.keys, now.key) && !v.replaced[old] {
			v.replaced[old] = true
			t.order(old, now, v.past[m])
		}
	}
}

func (t *plaza) order(earlier, later trace, sure bool) {
	if t.imported || slices.Contains(t.follows[earlier], later) {
		return
	}
	if t.stamped && sure && earlier.portable && later.portable && earlier.ID > later.ID {
		t.failf("under %s of %s, write %d has replaced %d, whose ID is higher", later.key, t.Group, later.number, earlier.number)
	}
	if t.precedes(later, earlier, map[trace]bool{}) {
		t.failf("under %s of %s, writes %d and %d have each replaced the other", later.key, t.Group, later.number, earlier.number)
	}
	t.follows[earlier] = append(t.follows[earlier], later)
}

func (t *plaza) precedes(from, to trace, visited map[trace]bool) bool {
	if from == to || visited[from] {
		return from == to
	}
	visited[from] = true
	return slices.ContainsFunc(t.follows[from], func(next trace) bool { return t.precedes(next, to, visited) })
}

func valuesOf(result []byte) map[string]int {
	var all struct{ Values map[string]int }
	_ = json.Unmarshal(result, &all) // an error has no result
	return all.Values
}

// saw takes in the result of a read.
func (t *plaza) saw(v view, values map[string]int) {
	keys := slices.Sorted(maps.Keys(values))
	for _, key := range keys {
		m := t.moves[values[key]-1]
		if m.seen = true; m.refused || !slices.Contains(m.keys, key) {
			t.failf("%s shows write %d under %s, which was not applied", t.Group, m.number, key)
		}
		if !v.past[m] {
			v.inherit(m.causes)
			v.past[m] = true
		}
	}
	for _, key := range keys {
		t.holds(v, trace{t.moves[values[key]-1], key})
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
func (t *plaza) lacks(v view, put trace) {
	const slack = 15 * time.Second // more than an ID's date and a node's time are off
	var cleared, ended bool
	for _, m := range t.moves {
		if slices.Contains(m.keys, put.key) && !m.refused {
			cleared = cleared || m.Method == "clear" && !v.replaced[trace{m, put.key}]
			ended = ended || m.ends != 0 && (m.ends < t.now+slack || t.wrongClocks || t.clocksWereWrong)
		}
	}
	if v.past[put.move] && !cleared && !ended {
		t.failf("a session of %s misses write %d under %s", t.Group, put.number, put.key)
	}
	v.replaced[put] = v.replaced[put] || !ended
}
