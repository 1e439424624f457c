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
var PostMethods = map[string]Method{
	"send": {true, Current(func(c *Invocation) {
		n := c.Add("sent/"+c.Arg.Key, 1)
		c.Emit(function.Effect{Op: function.Send, To: call.Group{Function: cmp.Or(c.Arg.Player, "post"), Name: c.Arg.Key}, Method: "receive", Value: Encode(Argument{N: n, Item: c.Arg.Item, Limit: c.Arg.Limit})})
	})},
	"receive": {true, refusing(func(c *Invocation) {
		from := strings.TrimPrefix(c.Caller.ID, "post/")
		if c.Add("got/"+from, 1); c.Add(fmt.Sprint("ran/", from, "/", c.Arg.N), 1) > 1 || c.Caller.Kind != call.FromGroup {
			c.Add("wrong/a message came twice, or from nobody", 1)
		}
		if c.Arg.N > c.Count("last/"+from) {
			c.SetCount("last/"+from, c.Arg.N)
		} else if c.Arg.Item != Poison {
			c.Add("wrong/a message came out of order", 1)
		}
		c.World.Post.woke(c.Group.Name, "got/"+from)
	})},
	"arm": {true, Current(func(c *Invocation) {
		timer := function.Effect{Op: function.SetTimer, Key: c.Arg.Key, Method: "fire", Value: c.Argument, At: c.deadline()}
		if c.Arg.N > 1 {
			timer.N = max(c.Arg.Lat, 1000)
		}
		c.Add("due/"+c.Arg.Key, c.Arg.N)
		c.Emit(timer)
	})},
	"fire": {true, refusing(func(c *Invocation) {
		left := c.Add("due/"+c.Arg.Key, -1)
		if left < 0 || c.Caller != (call.Caller{Kind: call.FromTimer, ID: c.Arg.Key}) {
			c.Add("wrong/a timer fired too often, or after it was cancelled", 1)
		}
		if left <= 0 && c.Arg.N > 1 {
			c.SetCount("due/"+c.Arg.Key, 0)
			c.Emit(function.Effect{Op: function.CancelTimer, Key: c.Arg.Key})
		}
		c.World.Post.woke(c.Group.Name, "due/"+c.Arg.Key)
	})},
	"beat": {true, Current(func(c *Invocation) {
		c.SetCount("first beat", c.Millis()+c.Arg.Lat)
		c.Emit(function.Effect{Op: function.SetTimer, Key: "beat", Method: "tick", Value: c.Argument, At: c.Millis() + c.Arg.Lat, N: c.Arg.Lat})
	})},
	"tick": {true, refusing(func(c *Invocation) {
		if c.Add("ticks", 1+c.SkippedTicks) != (c.Millis()-c.Count("first beat"))/c.Arg.Lat+1 {
			c.Add("wrong/a repeating timer has lost count of its ticks", 1)
		}
	})},
	"disarm": {true, Current(func(c *Invocation) {
		c.SetCount("due/"+c.Arg.Key, 0)
		c.Emit(function.Effect{Op: function.CancelTimer, Key: c.Arg.Key})
		c.World.Post.woke(c.Group.Name, "due/"+c.Arg.Key)
	})},
	"lease": {true, Current(func(c *Invocation) {
		c.Emit(function.Effect{Op: function.Put, Key: "lease/" + c.Arg.Key, Value: []byte("held"), At: c.deadline()})
	})},
	function.MigrateMethod: {true, func(c *Invocation) Object {
		if c.Arg.From == c.Arg.To {
			c.Add("wrong/a migration ran twice", 1)
		}
		c.Put("release", c.Code.Module)
		c.World.Stats["migrations"]++
		return Object{}
	}},
	"audit": {false, func(c *Invocation) Object {
		return Object{"counts": Collect(c, "", function.Counter)}
	}},
}

// deadline goes by the true time, or the cluster's if that lags. By a clock that is ahead of either, it could rightly lie beyond the end of the run.
func (c *Invocation) deadline() int64 {
	return min(c.World.WallMillis(), c.Now.UnixMilli()) + c.Arg.Lat
}

// WallMillis is the true time.
func (w *World) WallMillis() int64 { return Epoch.Add(w.Now).UnixMilli() }

// Current makes a write that notices if it runs on state which was migrated to another module.
func Current(write func(*Invocation)) func(*Invocation) Object {
	return func(c *Invocation) Object {
		if release := c.Text("release"); release == nil {
			c.Put("release", c.Code.Module)
		} else if *release != c.Code.Module {
			c.Add("wrong/a call ran on state of another version", 1)
		}
		write(c)
		return Object{}
	}
}

// A message or a timer is refused by the broken release, or if it is poison, or the first Limit times that it comes.
const (
	BrokenRelease = 9
	Poison        = "poison"
)

func refusing(write func(*Invocation)) func(*Invocation) Object {
	return func(c *Invocation) Object {
		p, times := &c.World.Post, c.Arg.Limit
		if strings.HasPrefix(c.Code.Module, fmt.Sprint("release", BrokenRelease, " ")) || c.Arg.Item == Poison && !p.Immune {
			times = math.MaxInt
		}
		if p.refuses(fmt.Sprint(c.Group, c.Caller, c.Arg.N), times) {
			c.World.Stats["messages and timers refused"]++
			return nil
		}
		return Current(write)(c)
	}
}

// postOffice knows which messages and timers were promised, and which have been seen to run.
type postOffice struct {
	promised  []string
	Ran       map[string]bool
	refused   map[string]int
	Immune    bool                // to poison
	Discarded map[[2]string]int64 // by sender and receiver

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
	if p.Ran == nil {
		p.Ran = map[string]bool{}
	}
	p.Ran[group+" "+key] = true
}

// acknowledged notes what a write has promised.
func (p *postOffice) acknowledged(g *TrackedGroup, method string, arg Argument) {
	switch {
	case g.Function == trader && method == "tell" && arg.Lat > 0: // it may be given up, and nobody is told
	case g.Function == trader:
		p.promised = append(p.promised, g.Name+" "+strconv.Itoa(arg.Tag))
	case method == "send":
		p.promised = append(p.promised, arg.Key+" got/"+g.Name)
	case method == "arm":
		p.promised = append(p.promised, g.Name+" due/"+arg.Key)
	}
}

// Asleep names something promised that has never run. Until it says nothing, nobody may wake the groups.
func (p *postOffice) Asleep() string {
	for _, promise := range p.promised {
		if !p.Ran[promise] {
			return "nothing has run for " + promise
		}
	}
	return ""
}

func (c *Client) postCall() (string, Argument) {
	w, timer := c.World, "t"+strconv.Itoa(c.Unique())
	soon := Between(w.Rand, time.Millisecond, 2*time.Second).Milliseconds()
	refusals := Pick(w.Rand, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 2)
	switch w.Rand.IntN(8) {
	case 0, 1:
		if w.Chance(0.7) {
			return "arm", Argument{Key: timer, N: 1, Lat: soon, Limit: refusals}
		}
		return "arm", Argument{Key: timer, N: 2, Lat: soon, Limit: refusals}
	case 2:
		return "disarm", Argument{Key: "t" + strconv.Itoa(w.Serial-1-w.Rand.IntN(8))}
	case 3:
		return "lease", Argument{Key: timer, Lat: soon}
	}
	return "send", Argument{Key: Pick(w.Rand, w.GroupsOf("post")...).Name, Limit: refusals}
}

func (w *World) GroupsOf(function string) []*TrackedGroup {
	return slices.DeleteFunc(slices.Clone(w.Groups), func(g *TrackedGroup) bool { return g.Function != function })
}

// backsOff reports whether the service has failed a request on purpose, and its documented retry is not yet due.
func (w *World) backsOff(f service.Failed) bool {
	failedAt, failed := w.Post.failedAt[f.Argument]
	due := failedAt + min(125*time.Millisecond<<min(f.Attempts-1, 16), 5*time.Minute)
	if f.Kind != "request" || !failed || due <= w.Now {
		return false
	}
	w.Post.retryAt = min(due, cmp.Or(w.Post.retryAt, due))
	return true
}

// excusedAt counts a node's causal writes that wait for an operator, and its requests that back off.
func (w *World) excusedAt(m *Machine) (excused int64) {
	for _, g := range Ask(m.Process, func(n *node.Node) []service.FailingGroup { return n.FailingGroups("", len(w.Groups)) }) {
		_ = w.Command(m, func(n *node.Node, done func(*call.Error)) { // if it fails, the audit is made again
			n.Review(g.Group, service.Review{}, func(r service.Reviewed, err *call.Error) {
				excused += int64(len(slices.DeleteFunc(r.Failed, func(f service.Failed) bool { return f.Kind != "write" && !w.backsOff(f) })))
				done(err)
			})
		})
	}
	return excused
}

// awaitAudit lets no failure but a kept write outlast a run. Past the limit, a request has a second from its retry.
func (w *World) awaitAudit() {
	deadline := w.Now + ProgressWithin
	w.Await(ProgressWithin, w.audit)
	for w.Post.retryAt != 0 {
		w.Pass(max(w.Post.retryAt-w.Now, 0))
		w.Await(max(deadline-w.Now, time.Second), w.audit)
	}
}

// audit says what is still owed. What can't come right any more ends the run.
func (w *World) audit() string {
	w.Post.retryAt = 0
	books := map[string]map[string]int64{}
	for _, g := range w.GroupsOf("post") {
		var result struct{ Counts map[string]int64 }
		reply := w.CallAt(Pick(w.Rand, w.Machines...), call.Request{Group: g.Group, Method: "audit", Argument: []byte("{}")})
		if reply.Err != nil || json.Unmarshal(reply.Result, &result) != nil {
			return fmt.Sprintf("%s can't be audited: %v", g.Group, reply.Err)
		}
		books[g.Name] = result.Counts
	}
	for _, m := range w.Machines {
		if len(books) > 0 && m.Process != nil && Ask(m.Process, (*node.Node).Status).Failed != w.excusedAt(m) {
			return m.Name + " still reports failed messages or timers"
		}
	}
	for _, name := range slices.Sorted(maps.Keys(books)) {
		for _, key := range slices.Sorted(maps.Keys(books[name])) {
			kind, other, _ := strings.Cut(key, "/")
			switch n := books[name][key]; {
			case kind == "wrong":
				w.Failf("in post/%s, %s", name, other)
			case kind == "lease", kind == "due" && n != 0:
				return fmt.Sprintf("post/%s still has %s", name, key)
			case books[other] == nil: // a story's own affair
			case kind == "sent" && books[other]["got/"+name] != n-w.Post.Discarded[[2]string{name, other}], kind == "got" && books[other]["sent/"+name] != n+w.Post.Discarded[[2]string{other, name}]:
				return fmt.Sprintf("post/%s has %s = %d, but post/%s has %v", name, key, n, other, books[other])
			}
		}
	}
	return ""
}
