package sim

import (
	"encoding/json"
	"strconv"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/node/state"
)

// A localGlass is an hourglass whose sand is a local key. Its caller's clock is right or slow, whatever the cluster's time is.
type localGlass struct {
	*clockmaker
	key, token string
	turnedAt   time.Duration
	firstSeen  int64 // by the cluster's time
}

var localGlassGroup = call.Group{Function: "localglass", Name: "glass"}

func init() {
	Functions[localGlassGroup.Function] = Native{Level: call.Causal, Methods: map[string]Method{
		"turn": {true, func(c *Invocation) Object {
			lasts := sandLasts.Milliseconds()
			c.Emit(function.Effect{Op: function.Put, Key: c.Arg.Key, Value: []byte("sand"), N: lasts, At: c.EndOf(lasts)})
			return Object{}
		}},
		"look": {false, func(c *Invocation) Object { return Object{"sand": c.Text(c.Arg.Key), "now": c.Millis()} }},
	}}
}

func (c *clockmaker) turnLocalGlass() {
	name := localGlassGroup.Function
	manifest := Functions[name].Manifest()
	manifest.LocalKeys = placesPrefix
	c.Demand("deploy", func(at *node.Node, done func(*call.Error)) {
		at.Deploy(name, function.Code{Module: name, Export: name}, manifest, func(_ function.Deployment, err *call.Error) { done(err) })
	})
	(&localGlass{clockmaker: c}).turn()
}

func (h *localGlass) call(method, id string, then func(call.Reply) (next func())) {
	req := call.Request{Group: localGlassGroup, Method: method, Argument: Encode(Argument{Key: h.key}), ID: id, Session: h.token, Timeout: 500 * time.Millisecond}
	h.Send(Pick(h.Rand, h.Machines...), req, func(reply call.Reply) {
		if !h.over {
			h.After(h.UpTo(time.Second), then(reply))
		}
	})
}

// turn follows only a saved put. A site that doubts its time goes by the ID alone.
func (h *localGlass) turn() {
	h.key, h.token, h.turnedAt, h.firstSeen = placesPrefix+strconv.Itoa(h.Unique()), "", h.Now, 0
	h.call("turn", h.TimedID(Pick(h.Rand, 0, -5*time.Minute)), func(reply call.Reply) func() {
		if h.token = reply.Session; reply.Saved != call.SavedYes {
			return h.turn
		}
		return h.look
	})
}

func (h *localGlass) look() {
	h.call("look", "", func(reply call.Reply) func() {
		var got struct {
			Sand string
			Now  int64
		}
		switch {
		case reply.Err != nil || json.Unmarshal(reply.Result, &got) != nil:
		case got.Sand == "" && h.Now-h.turnedAt < sandLastsAtLeast:
			h.Failf("a local key of %v has ended after %v at %s", sandLasts, h.Now-h.turnedAt, reply.Node)
		case got.Sand == "":
			h.Stats["local keys seen ended"]++
			return h.turn
		case h.firstSeen == 0:
			h.firstSeen = got.Now
		case got.Now-h.firstSeen > (sandLasts+TimesAgreeWithin).Milliseconds()+state.MaxStampLead:
			h.Failf("a local key of %v has lasted %d ms at %s", sandLasts, got.Now-h.firstSeen, reply.Node)
		}
		return h.look
	})
}
