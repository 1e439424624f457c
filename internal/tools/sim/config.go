package sim

import (
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
)

// A dial shows the config of that name.
const dial = "dial"

func init() {
	Functions[dial] = Native{Level: call.Strict, Methods: map[string]Method{
		"show": {false, func(c *Invocation) Object {
			c.readConfig = true
			n, _ := strconv.ParseInt(string(c.Config.Get(dial, c.Now)), 10, 64)
			return Object{"n": n}
		}},
	}}
}

// SetDial gives the config some values, and loses all others.
func SetDial(values ...function.ConfigValue) func(*node.Node, func(*call.Error)) {
	return func(at *node.Node, done func(*call.Error)) {
		at.SetSetting(function.ConfigSetting, Encode(function.Config{dial: values}), done)
	}
}

// A dialWatcher is a client that watches a dial, through whichever entry answers.
type dialWatcher struct {
	*World
	req     call.Request
	n       int64
	stopped bool
}

func (d *dialWatcher) read(entry *Machine) {
	d.Send(entry, d.req, func(reply call.Reply) {
		var shown struct{ N int64 }
		if reply.Err == nil && json.Unmarshal(reply.Result, &shown) == nil {
			d.n, d.req.Watch, d.req.After, d.req.Shown = shown.N, true, reply.Version, call.DigestOf(reply.Result)
		} else {
			entry = Pick(d.Rand, d.Machines...)
		}
		if !d.stopped {
			d.After(50*time.Millisecond, func() { d.read(entry) })
		}
	})
}

// PlayConfig changes the config amid moves, takeovers, cuts and crashes. Once those are over, a change must reach callers and watchers
// at every level within seconds, and so must its date, though no group is written.
func (w *World) PlayConfig() {
	w.Demand("deploy", Deployment(dial, 0))
	var watchers []*dialWatcher
	for level := call.Strict; level <= call.Causal; level++ {
		g := call.Group{Function: dial, Name: level.String()}
		w.Demand("create", func(at *node.Node, done func(*call.Error)) { at.Create(g, level, done) })
		d := &dialWatcher{World: w, req: call.Request{Group: g, Method: "show", Argument: []byte("{}"), Timeout: 2 * call.WatchWindow}}
		d.read(Pick(w.Rand, w.Machines...))
		watchers = append(watchers, d)
	}
	for until := w.Now + 5*time.Second; w.Now < until; w.Pass(w.UpTo(time.Second)) {
		m := Pick(w.Rand, w.Machines...)
		m.Operate(SetDial(function.ConfigValue{Value: Encode(10 + w.Rand.IntN(100))}), func(*call.Error) {})
		if w.Stats["changes of config"]++; w.Chance(0.5) {
			w.upset(Pick(w.Rand, w.Machines...))
		} else {
			w.moveAtRandom(m, Pick(w.Rand, watchers...).req.Group)
		}
	}
	w.Pass(ProgressWithin + 2*call.WatchWindow) // a change that was given up has ended by then, and so has a read at an entry that crashed
	const spreadWithin, later = 5 * time.Second, 10 * time.Second
	now := Ask(w.Machines[0].Process, (*node.Node).Time)
	began := w.Now
	w.Demand("config", SetDial(function.ConfigValue{Value: Encode(1)}, function.ConfigValue{Value: Encode(2), From: now.Add(later)}))
	for n := int64(1); n <= 2; n++ {
		w.Await(spreadWithin, func() string { return w.dialComplaint(watchers, n) })
		w.Pass(max(began+later-w.Now, 0))
	}
	for _, d := range watchers {
		d.stopped = true
	}
}

func (w *World) dialComplaint(watchers []*dialWatcher, want int64) string {
	for _, d := range watchers {
		if d.n < want || d.n > 2 {
			return fmt.Sprintf("the watcher of %s has the config %d, not %d", d.req.Group, d.n, want)
		}
		entry := Pick(w.Rand, w.Machines...)
		reply := w.CallAt(entry, call.Request{Group: d.req.Group, Method: "show", Argument: []byte("{}")})
		var shown struct{ N int64 }
		if _ = json.Unmarshal(reply.Result, &shown); shown.N < want || shown.N > 2 {
			return fmt.Sprintf("%s at %s has the config %d, not %d: %v", d.req.Group, entry.Name, shown.N, want, reply.Err)
		}
		if reply.Version != 0 {
			w.Failf("the config has written %s", d.req.Group)
		}
	}
	return ""
}
