package sim

import (
	"encoding/json"
	"fmt"
	"strconv"

	"tagalong/guest/typed"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/outbound"
)

// The function "trader" makes HTTP requests and sends bursts of messages, at any level. Each of those carries a parcel, whose fate is in the keys.
//
//	last/TO/STREAM     the number of a stream's last parcel
//	asked/PARCEL       a request's idempotency key
//	awaited/PARCEL     is there if a method takes its response
//	answered/PARCEL    how often that has run
//	sent/PARCEL        a message
//	ended/PARCEL       how often it has run at its receiver, or come back to its sender
//	wrong/WHY          anything that should never happen
const trader = "trader"

type parcel struct {
	Sender, Receiver, Stream string
	Number                   int64
	Failures                 int // that it meets before it gets through
	Tag                      int `json:"shows"` // see durable.go
}

func (p parcel) String() string {
	return fmt.Sprint(p.Sender, ">", p.Receiver, "/", p.Stream, "/", p.Number)
}

func (p parcel) previous() parcel {
	p.Number--
	return p
}

func init() {
	functions[trader] = native{call.Strict, "audit", map[string]method{
		"audit": postMethods["audit"],
		"ask":   packing(requesting("answered")),
		"tell":  packing(requesting("")),
		"burst": packing(func(c *invocation, p parcel) {
			c.put("sent/"+p.String(), "")
			c.emit(function.Effect{Op: function.Send, To: call.Group{Function: trader, Name: p.Receiver}, Method: "receive", Value: encode(p), Key: "returned"})
		}),
		"answered": taking(func(c *invocation, r typed.Response[parcel]) parcel {
			if r.Body != r.Context.String() {
				c.add("wrong/a response is another request's", 1)
			}
			c.add("answered/"+r.Context.String(), 1)
			return r.Context
		}),
		"receive": taking(func(c *invocation, p parcel) parcel {
			if p.Number > 1 && c.count("ended/"+p.previous().String()) == 0 {
				c.add("wrong/a message came out of order: "+p.String(), 1)
			}
			c.add("ended/"+p.String(), 1)
			return p
		}),
		"returned": taking(func(c *invocation, r typed.Returned[parcel]) parcel {
			c.world.stats["messages returned"]++
			c.add("ended/"+r.Argument.String(), 1)
			return r.Argument
		}),
	}}
}

// packing makes a write that sends N parcels. They go on with the group's own stream, unless the call names a new one. Half of those are blind.
func packing(send func(*invocation, parcel)) method {
	return method{true, func(c *invocation) object {
		p := parcel{Sender: c.Group.Name, Receiver: c.arg.Key, Stream: c.arg.Item, Tag: c.arg.Tag}
		if p.Stream == "" || c.arg.Tag%2 == 0 {
			p.Number = c.add("last/"+p.Receiver+"/"+p.Stream, c.arg.N) - c.arg.N
		}
		for i := range c.arg.N {
			if p.Number, p.Failures = p.Number+1, 0; i == c.arg.N/2 {
				p.Failures = c.arg.Limit
			}
			send(c, p)
		}
		return object{}
	}}
}

func requesting(onResponse string) func(*invocation, parcel) {
	return func(c *invocation, p parcel) {
		key := fmt.Sprint(c.Seed, "-", len(c.effects)) // as in the sandbox, each run has its own
		if c.put("asked/"+p.String(), key); onResponse != "" {
			c.put("awaited/"+p.String(), "")
		}
		r := outbound.Request{Key: key, Method: "POST", Path: "/" + onResponse, Body: encode(p), Context: encode(p)}
		c.emit(function.Effect{Op: function.Send, To: call.Group{Function: outbound.Function, Name: p.Receiver}, Method: r.Method, Value: r.Bytes(), Key: onResponse})
	}
}

// taking makes a write that is brought a parcel, and refuses it at first if the parcel says so.
func taking[T any](take func(*invocation, T) parcel) method {
	return method{true, func(c *invocation) object {
		var in T
		if err := json.Unmarshal(c.Argument, &in); err != nil {
			c.world.failf("%s of %s is given %q: %v", c.Method, c.Group, c.Argument, err)
		}
		p := take(c, in)
		if c.world.post.refuses(c.Method+p.String(), p.Failures) {
			return nil
		}
		c.world.post.woke(p.Sender, strconv.Itoa(p.Tag))
		return object{}
	}}
}

func (c *client) traderCall(g *group) (string, argument) {
	arg := argument{Key: pick(c.rand, steadyEndpoint, fickleEndpoint), N: pick[int64](c.rand, 1, 1, 2)}
	if g.level == call.Causal { // its sites can't agree on a parcel's number
		arg.Item = strconv.Itoa(c.unique())
	}
	if c.chance(0.05) {
		arg.Limit = pick(c.rand, 1, 1, 2)
	}
	if c.chance(0.6) {
		return pick(c.rand, "ask", "ask", "tell"), arg
	}
	if arg.Key, arg.N = pick(c.rand, c.groupsOf(trader)...).Name, pick[int64](c.rand, 1, 3, 12); c.chance(0.2) {
		arg.Key = doomedTrader.Name
	}
	return "burst", arg
}
