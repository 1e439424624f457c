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
	put := func(c *invocation, key string, until int64) {
		c.emit(function.Effect{Op: function.Put, Key: key, Value: []byte(c.arg.Key), At: until})
	}
	functions["hourglass"] = native{level: call.Strict, methods: map[string]method{
		"turn": {true, func(c *invocation) object {
			end := c.now() + sandLasts.Milliseconds()
			put(c, "turned", 0)
			put(c, "sand", end)
			c.emit(function.Effect{Op: function.SetTimer, Key: "bell", Method: "ring", Value: c.Argument, At: end})
			return object{"now": c.now()}
		}},
		"ring": {true, func(c *invocation) object {
			put(c, "rung", 0)
			return object{}
		}},
		"now": {false, func(c *invocation) object { return object{"now": c.now()} }},
		"look": {false, func(c *invocation) object {
			return object{"turned": c.text("turned"), "sand": c.text("sand"), "rung": c.text("rung")}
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
		h := &hourglass{clockmaker: c, Manifest: functions["hourglass"].manifest(), turnedAt: map[string]time.Duration{}}
		if h.Level, h.group.Function = level, "hourglass"+strconv.Itoa(i); i == 0 {
			h.Lifespan = sandLasts
		}
		c.demand("deploy", func(at *node.Node, done func(*call.Error)) {
			at.Deploy(h.group.Function, function.Code{Module: "hourglass", Export: "hourglass"}, h.Manifest, func(_ function.Deployment, err *call.Error) { done(err) })
		})
		h.renew()
		h.play()
	}
}

func (h *hourglass) renew() { h.group.Name, h.bornBy, h.lastNow = strconv.Itoa(h.unique()), h.now, 0 }

func (h *hourglass) play() {
	id, entry, group := strconv.Itoa(h.unique()), pick(h.rand, h.machines...), h.group
	req := call.Request{
		Group: group, Method: pick(h.rand, "turn", "now", "look", "look", "look"), Argument: encode(argument{Key: id}), ID: id,
		Timeout: 500 * time.Millisecond, Sent: pick(h.rand, time.Time{}, h.sent),
	}
	if h.Lifespan > 0 && h.now-h.bornBy > sandLasts/2 { // since a timer puts the end off
		req.Method = "look"
	}
	if h.turnedAt[id] = h.now; entry.process != nil && h.chance(0.2) {
		entry.operate(func(at *node.Node, done func(*call.Error)) { at.Move(group, entry.Name, done) }, func(*call.Error) {})
	}
	h.send(entry, req, func(reply call.Reply) {
		if !h.over {
			h.check(reply)
			h.after(h.upTo(400*time.Millisecond), h.play)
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
		if h.Lifespan == 0 || h.now-h.bornBy < sandLastsAtLeast {
			h.failf("%s has ended after %v: %v", h.group, h.now-h.bornBy, reply.Err)
		}
		h.stats["lives seen ended"]++
		h.renew()
	case reply.Err != nil:
	case json.Unmarshal(reply.Result, &got) != nil:
		h.failf("%s gives %s", h.group, reply.Result)
	case got.Now != 0:
		if got.Now < h.lastNow && h.Level == call.Strict {
			h.failf("the time of %s has fallen by %d ms at %s", h.group, h.lastNow-got.Now, reply.Node)
		}
		h.lastNow = got.Now
	case got.Turned == "":
	case got.Sand == got.Turned && got.Rung != got.Turned:
		h.stats["keys seen alive"]++
	case h.now-h.turnedAt[got.Turned] < sandLastsAtLeast:
		h.failf("%v after it was turned, %s is %s at %s", h.now-h.turnedAt[got.Turned], h.group, reply.Result, reply.Node)
	default:
		h.stats["keys seen ended"]++
	}
}
