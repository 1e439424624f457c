package sim

import (
	"encoding/json"
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
)

// An hourglass's key, timer and life span are all as long. By the true time they may be short by an eighth and 3 s.
const sandLasts, sandLastsAtLeast = 10 * time.Second, sandLasts*7/8 - 3*time.Second

func init() {
	put := func(c *Invocation, key string, until int64) {
		c.Emit(function.Effect{Op: function.Put, Key: key, Value: []byte(c.Arg.Key), At: until})
	}
	Functions["hourglass"] = Native{Level: call.Strict, Methods: map[string]Method{
		"turn": {true, func(c *Invocation) Object {
			end := c.Millis() + sandLasts.Milliseconds()
			put(c, "turned", 0)
			put(c, "sand", end)
			c.Emit(function.Effect{Op: function.SetTimer, Key: "bell", Method: "ring", Value: c.Argument, At: end})
			return Object{"now": c.Millis()}
		}},
		"ring": {true, func(c *Invocation) Object {
			put(c, "rung", 0)
			return Object{}
		}},
		"now": {false, func(c *Invocation) Object { return Object{"now": c.Millis()} }},
		"look": {false, func(c *Invocation) Object {
			return Object{"turned": c.Text("turned"), "sand": c.Text("sand"), "rung": c.Text("rung")}
		}},
	}}
}

// An hourglass is a group that one caller turns and looks at, at any entry, while it moves about.
type hourglass struct {
	*clockmaker
	function.Manifest
	group    call.Group
	bornBy   time.Duration            // no call has come before
	turnedAt map[string]time.Duration // when each turn was sent
	lastNow  int64
}

func (c *clockmaker) turnHourglasses() {
	for i, level := range []call.Level{call.Strict, call.Strict, call.Strict, call.Bounded, call.Causal} {
		h := &hourglass{clockmaker: c, Manifest: Functions["hourglass"].Manifest(), turnedAt: map[string]time.Duration{}}
		if h.Level, h.group.Function = level, "hourglass"+strconv.Itoa(i); i == 0 {
			h.Lifespan = sandLasts
		}
		c.Demand("deploy", func(at *node.Node, done func(*call.Error)) {
			at.Deploy(h.group.Function, function.Code{Module: "hourglass", Export: "hourglass"}, h.Manifest, func(_ function.Deployment, err *call.Error) { done(err) })
		})
		h.renew()
		h.play()
	}
}

func (h *hourglass) renew() { h.group.Name, h.bornBy, h.lastNow = strconv.Itoa(h.Unique()), h.Now, 0 }

func (h *hourglass) play() {
	id, entry, group := strconv.Itoa(h.Unique()), Pick(h.Rand, h.Machines...), h.group
	req := call.Request{
		Group: group, Method: Pick(h.Rand, "turn", "now", "look", "look", "look"), Argument: Encode(Argument{Key: id}), ID: id,
		Timeout: 500 * time.Millisecond, Sent: Pick(h.Rand, time.Time{}, h.sent),
	}
	if h.Lifespan > 0 && h.Now-h.bornBy > sandLasts/2 { // since a timer puts the end off
		req.Method = "look"
	}
	if h.turnedAt[id] = h.Now; entry.Process != nil && h.Chance(0.2) {
		entry.Operate(func(at *node.Node, done func(*call.Error)) { at.Move(group, entry.Name, done) }, func(*call.Error) {})
	}
	h.Send(entry, req, func(reply call.Reply) {
		if !h.over {
			h.check(reply)
			h.After(h.UpTo(400*time.Millisecond), h.play)
		}
	})
}

func (h *hourglass) check(reply call.Reply) {
	var got struct {
		Turned, Sand, Rung string
		Now                int64
	}
	switch {
	case reply.Err != nil && reply.Err.Code == call.NotFound:
		if h.Lifespan == 0 || h.Now-h.bornBy < sandLastsAtLeast {
			h.Failf("%s has ended after %v: %v", h.group, h.Now-h.bornBy, reply.Err)
		}
		h.Stats["lives seen ended"]++
		h.renew()
	case reply.Err != nil:
	case json.Unmarshal(reply.Result, &got) != nil:
		h.Failf("%s gives %s", h.group, reply.Result)
	case got.Now != 0:
		if got.Now < h.lastNow && h.Level == call.Strict {
			h.Failf("the time of %s has fallen by %d ms at %s", h.group, h.lastNow-got.Now, reply.Node)
		}
		h.lastNow = got.Now
	case got.Turned == "":
	case got.Sand == got.Turned && got.Rung != got.Turned:
		h.Stats["keys seen alive"]++
	case h.Now-h.turnedAt[got.Turned] < sandLastsAtLeast:
		h.Failf("%v after it was turned, %s is %s at %s", h.Now-h.turnedAt[got.Turned], h.group, reply.Result, reply.Node)
	default:
		h.Stats["keys seen ended"]++
	}
}
