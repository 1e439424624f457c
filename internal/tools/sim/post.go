package sim

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/service"
)

// The function "post" sends messages, sets timers and lets keys expire, and keeps counts by which to audit all three.
//
//	sent/TO, got/FROM   messages, which carry their number
//	ran/FROM/N, last/FROM  that one has run, and the highest that has
//	due/TIMER           how many more times it should fire
//	wrong/WHY           anything that should never happen
//	lease/NAME          a key that expires
//	release             the module that the state was last migrated to
var postMethods = map[string]method{
	"send": {true, current(func(c *invocation) {
		n := c.add("sent/"+c.arg.Key, 1)
		c.emit(function.Effect{Op: function.Send, To: call.Group{Function: cmp.Or(c.arg.Player, "post"), Name: c.arg.Key}, Method: "receive", Value: encode(argument{N: n, Item: c.arg.Item, Limit: c.arg.Limit})})
	})},
	"receive": {true, refusing(func(c *invocation) {
		from := strings.TrimPrefix(c.Caller.ID, "post/")
		if c.add("got/"+from, 1); c.add(fmt.Sprint("ran/", from, "/", c.arg.N), 1) > 1 || c.Caller.Kind != call.FromGroup {
			c.add("wrong/a message came twice, or from nobody", 1)
		}
		if c.arg.N > c.count("last/"+from) {
			c.setCount("last/"+from, c.arg.N)
		} else if c.arg.Item != poison {
			c.add("wrong/a message came out of order", 1)
		}
		c.world.post.woke(c.Group.Name, "got/"+from)
	})},
	"arm": {true, current(func(c *invocation) {
		timer := function.Effect{Op: function.SetTimer, Key: c.arg.Key, Method: "fire", Value: c.Argument, At: c.deadline()}
		if c.arg.N > 1 {
			timer.N = max(c.arg.Lat, 1000)
		}
		c.add("due/"+c.arg.Key, c.arg.N)
		c.emit(timer)
	})},
	"fire": {true, refusing(func(c *invocation) {
		left := c.add("due/"+c.arg.Key, -1)
		if left < 0 || c.Caller != (call.Caller{Kind: call.FromTimer, ID: c.arg.Key}) {
			c.add("wrong/a timer fired too often, or after it was cancelled", 1)
		}
		if left <= 0 && c.arg.N > 1 {
			c.setCount("due/"+c.arg.Key, 0)
			c.emit(function.Effect{Op: function.CancelTimer, Key: c.arg.Key})
		}
		c.world.post.woke(c.Group.Name, "due/"+c.arg.Key)
	})},
	"beat": {true, current(func(c *invocation) {
		c.setCount("first beat", c.now()+c.arg.Lat)
		c.emit(function.Effect{Op: function.SetTimer, Key: "beat", Method: "tick", Value: c.Argument, At: c.now() + c.arg.Lat, N: c.arg.Lat})
	})},
	"tick": {true, refusing(func(c *invocation) {
		if c.add("ticks", 1+c.SkippedTicks) != (c.now()-c.count("first beat"))/c.arg.Lat+1 {
			c.add("wrong/a repeating timer has lost count of its ticks", 1)
		}
	})},
	"disarm": {true, current(func(c *invocation) {
		c.setCount("due/"+c.arg.Key, 0)
		c.emit(function.Effect{Op: function.CancelTimer, Key: c.arg.Key})
		c.world.post.woke(c.Group.Name, "due/"+c.arg.Key)
	})},
	"lease": {true, current(func(c *invocation) {
		c.emit(function.Effect{Op: function.Put, Key: "lease/" + c.arg.Key, Value: []byte("held"), At: c.deadline()})
	})},
	function.MigrateMethod: {true, func(c *invocation) object {
		if c.arg.From == c.arg.To {
			c.add("wrong/a migration ran twice", 1)
		}
		c.put("release", c.Code.Module)
		c.world.stats["migrations"]++
		return object{}
	}},
	"audit": {false, func(c *invocation) object {
		return object{"counts": collect(c, "", function.Counter)}
	}},
}

// deadline goes by the true time, or the cluster's if that lags. By a clock that is ahead of either, it could rightly lie beyond the end of the run.
func (c *invocation) deadline() int64 {
	return min(c.world.wallMillis(), c.Now.UnixMilli()) + c.arg.Lat
}

// wallMillis is the true time.
func (w *world) wallMillis() int64 { return epoch.Add(w.now).UnixMilli() }

// current makes a write that notices if it runs on state which was migrated to another module.
func current(write func(*invocation)) func(*invocation) object {
	return func(c *invocation) object {
		if release := c.text("release"); release == nil {
			c.put("release", c.Code.Module)
		} else if *release != c.Code.Module {
			c.add("wrong/a call ran on state of another version", 1)
		}
		write(c)
		return object{}
	}
}

// A message or a timer is refused by the broken release, or if it is poison, or the first Limit times that it comes.
const (
	brokenRelease = 9
	poison        = "poison"
)

func refusing(write func(*invocation)) func(*invocation) object {
	return func(c *invocation) object {
		p, times := &c.world.post, c.arg.Limit
		if strings.HasPrefix(c.Code.Module, fmt.Sprint("release", brokenRelease, " ")) || c.arg.Item == poison && !p.immune {
			times = math.MaxInt
		}
		if p.refuses(fmt.Sprint(c.Group, c.Caller, c.arg.N), times) {
			c.world.stats["messages and timers refused"]++
			return nil
		}
		return current(write)(c)
	}
}

// postOffice knows which messages and timers were promised, and which have been seen to run.
type postOffice struct {
	promised  []string
	ran       map[string]bool
	refused   map[string]int
	immune    bool                // to poison
	discarded map[[2]string]int64 // by sender and receiver

	failedAt map[string]time.Duration // when the service last failed a request on purpose, by its body
	retryAt  time.Duration            // the first retry that the last audit found not yet due, if any
}

// refuses is true the first so many times that it is asked about something.
func (p *postOffice) refuses(what string, times int) bool {
	if p.refused[what] >= times {
		return false
	}
	if p.refused == nil {
		p.refused = map[string]int{}
	}
	p.refused[what]++
	return true
}

func (p *postOffice) woke(group, key string) {
	if p.ran == nil {
		p.ran = map[string]bool{}
	}
	p.ran[group+" "+key] = true
}

// acknowledged notes what a write has promised.
func (p *postOffice) acknowledged(g *group, method string, arg argument) {
	switch {
	case g.Function == trader:
		p.promised = append(p.promised, g.Name+" "+strconv.Itoa(arg.Tag))
	case method == "send":
		p.promised = append(p.promised, arg.Key+" got/"+g.Name)
	case method == "arm":
		p.promised = append(p.promised, g.Name+" due/"+arg.Key)
	}
}

// asleep names something promised that has never run. Until it says nothing, nobody may wake the groups.
func (p *postOffice) asleep() string {
	for _, promise := range p.promised {
		if !p.ran[promise] {
			return "nothing has run for " + promise
		}
	}
	return ""
}

func (c *client) postCall() (string, argument) {
	w, timer := c.world, "t"+strconv.Itoa(c.unique())
	soon := between(w.rand, time.Millisecond, 2*time.Second).Milliseconds()
	refusals := pick(w.rand, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 2)
	switch w.rand.IntN(8) {
	case 0, 1:
		if w.chance(0.7) {
			return "arm", argument{Key: timer, N: 1, Lat: soon, Limit: refusals}
		}
		return "arm", argument{Key: timer, N: 2, Lat: soon, Limit: refusals}
	case 2:
		return "disarm", argument{Key: "t" + strconv.Itoa(w.serial-1-w.rand.IntN(8))}
	case 3:
		return "lease", argument{Key: timer, Lat: soon}
	}
	return "send", argument{Key: pick(w.rand, w.groupsOf("post")...).Name, Limit: refusals}
}

func (w *world) groupsOf(function string) []*group {
	return slices.DeleteFunc(slices.Clone(w.groups), func(g *group) bool { return g.Function != function })
}

// backsOff reports whether the service has failed a request on purpose, and its documented retry is not yet due.
func (w *world) backsOff(f service.Failed) bool {
	failedAt, failed := w.post.failedAt[f.Argument]
	due := failedAt + min(125*time.Millisecond<<min(f.Attempts-1, 16), 5*time.Minute)
	if f.Kind != "request" || !failed || due <= w.now {
		return false
	}
	w.post.retryAt = min(due, cmp.Or(w.post.retryAt, due))
	return true
}

// excusedAt counts a node's causal writes that wait for an operator, and its requests that back off.
func (w *world) excusedAt(m *machine) (excused int64) {
	for _, g := range ask(m.process, func(n *node.Node) []service.FailingGroup { return n.FailingGroups("", len(w.groups)) }) {
		_ = w.command(m, func(n *node.Node, done func(*call.Error)) { // if it fails, the audit is made again
			n.Review(g.Group, service.Review{}, func(r service.Reviewed, err *call.Error) {
				excused += int64(len(slices.DeleteFunc(r.Failed, func(f service.Failed) bool { return f.Kind != "write" && !w.backsOff(f) })))
				done(err)
			})
		})
	}
	return excused
}

// awaitAudit lets no failure but a kept write outlast a run. Past the limit, a request has a second from its retry.
func (w *world) awaitAudit() {
	deadline := w.now + progressWithin
	w.await(progressWithin, w.audit)
	for w.post.retryAt != 0 {
		w.pass(max(w.post.retryAt-w.now, 0))
		w.await(max(deadline-w.now, time.Second), w.audit)
	}
}

// audit says what is still owed. What can't come right any more ends the run.
func (w *world) audit() string {
	w.post.retryAt = 0
	books := map[string]map[string]int64{}
	for _, g := range w.groupsOf("post") {
		var result struct{ Counts map[string]int64 }
		reply := w.callAt(pick(w.rand, w.machines...), call.Request{Group: g.Group, Method: "audit", Argument: []byte("{}")})
		if reply.Err != nil || json.Unmarshal(reply.Result, &result) != nil {
			return fmt.Sprintf("%s can't be audited: %v", g.Group, reply.Err)
		}
		books[g.Name] = result.Counts
	}
	for _, m := range w.machines {
		if len(books) > 0 && m.process != nil && ask(m.process, (*node.Node).Status).Failed != w.excusedAt(m) {
			return m.Name + " still reports failed messages or timers"
		}
	}
	for _, name := range slices.Sorted(maps.Keys(books)) {
		for _, key := range slices.Sorted(maps.Keys(books[name])) {
			kind, other, _ := strings.Cut(key, "/")
			switch n := books[name][key]; {
			case kind == "wrong":
				w.failf("in post/%s, %s", name, other)
			case kind == "lease", kind == "due" && n != 0:
				return fmt.Sprintf("post/%s still has %s", name, key)
			case books[other] == nil: // a story's own affair
			case kind == "sent" && books[other]["got/"+name] != n-w.post.discarded[[2]string{name, other}], kind == "got" && books[other]["sent/"+name] != n+w.post.discarded[[2]string{other, name}]:
				return fmt.Sprintf("post/%s has %s = %d, but post/%s has %v", name, key, n, other, books[other])
			}
		}
	}
	return ""
}
