package sim

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"

	"tagalong/guest/typed"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/state"
	"tagalong/internal/outbound"
)

// The function "trader" makes HTTP requests and sends bursts of messages, at any level. Each of those carries a parcel, whose fate is in the keys.
//
//	last/TO/STREAM     the number of a stream's last parcel
//	asked/PARCEL       a request's idempotency key
//	awaited/PARCEL     is there if a method takes its response
//	answered/PARCEL    how often that has run
//	limited/PARCEL     counts if it has a deadline
//	responded/PARCEL   counts if such a one was not given up
//	sent/PARCEL        a message
//	ended/PARCEL       how often it has run at its receiver, or come back to its sender
//	wrong/WHY          anything that should never happen
const trader = "trader"

// A call that names this player makes requests that go alone. Its latitude is their lifetime, if any.
const goesAlone = "alone"

// stuck is the Failures of a request that never gets through.
const stuck = math.MaxInt32

type parcel struct {
	Sender, Receiver, Stream string
	Number                   int64
	Failures                 int   // that it meets before it gets through
	Tag                      int   `json:"shows"` // see durable.go
	Alone                    bool  `json:",omitempty"`
	Deadline                 int64 `json:",omitempty"`
}

func (p parcel) String() string {
	return fmt.Sprint(p.Sender, ">", p.Receiver, "/", p.Stream, "/", p.Number)
}

func (p parcel) previous() parcel {
	p.Number--
	return p
}

func init() {
	Functions[trader] = Native{call.Strict, "audit", map[string]Method{
		"audit": PostMethods["audit"],
		"ask":   packing(requesting("answered")),
		"tell":  packing(requesting("")),
		"burst": packing(func(c *Invocation, p parcel) {
			c.Put("sent/"+p.String(), "")
			c.Emit(function.Effect{Op: function.Send, To: call.Group{Function: trader, Name: p.Receiver}, Method: "receive", Value: Encode(p), Key: "returned"})
		}),
		"answered": taking(func(c *Invocation, r typed.Response[parcel]) parcel {
			switch p := r.Context; {
			case r.Status == 0 && (p.Deadline == 0 || c.Now.UnixMilli() < p.Deadline-state.ClockSlack):
				c.Add("wrong/a request was given up early: "+p.String(), 1)
			case r.Status == 0:
				c.World.Stats["requests given up"]++
			case r.Body != p.String():
				c.Add("wrong/a response is another request's", 1)
			case p.Deadline != 0:
				c.Add("responded/"+p.String(), 1)
			}
			c.Add("answered/"+r.Context.String(), 1)
			return r.Context
		}),
		"receive": taking(func(c *Invocation, p parcel) parcel {
			if p.Number > 1 && c.Count("ended/"+p.previous().String()) == 0 {
				c.Add("wrong/a message came out of order: "+p.String(), 1)
			}
			c.Add("ended/"+p.String(), 1)
			return p
		}),
		"returned": taking(func(c *Invocation, r typed.Returned[parcel]) parcel {
			c.World.Stats["messages returned"]++
			c.Add("ended/"+r.Argument.String(), 1)
			return r.Argument
		}),
	}}
}

// packing makes a write that sends N parcels. They go on with the group's own stream, unless the call names a new one. Half of those are blind.
func packing(send func(*Invocation, parcel)) Method {
	return Method{true, func(c *Invocation) Object {
		p := parcel{Sender: c.Group.Name, Receiver: c.Arg.Key, Stream: c.Arg.Item, Tag: c.Arg.Tag}
		if p.Stream == "" || c.Arg.Tag%2 == 0 {
			p.Number = c.Add("last/"+p.Receiver+"/"+p.Stream, c.Arg.N) - c.Arg.N
		}
		for i := range c.Arg.N {
			if p.Number, p.Failures = p.Number+1, 0; i == c.Arg.N/2 {
				p.Failures = c.Arg.Limit
			}
			send(c, p)
		}
		return Object{}
	}}
}

func requesting(onResponse string) func(*Invocation, parcel) {
	return func(c *Invocation, p parcel) {
		key := fmt.Sprint(c.Seed, "-", len(c.Effects)) // as in the sandbox, each run has its own
		if c.Put("asked/"+p.String(), key); onResponse != "" {
			c.Put("awaited/"+p.String(), "")
		}
		to := p.Receiver
		if p.Alone = c.Arg.Player == goesAlone; p.Alone {
			if c.Arg.Lat > 0 {
				p.Deadline = c.Now.UnixMilli() + c.Arg.Lat
				c.Add("limited/"+p.String(), 1)
			}
			to = outbound.Alone(to, key, len(c.Effects), c.Now.UnixMilli(), p.Deadline)
		}
		r := outbound.Request{Key: key, Method: "POST", Path: "/" + onResponse, Body: Encode(p), Context: Encode(p)}
		c.Emit(function.Effect{Op: function.Send, To: call.Group{Function: outbound.Function, Name: to}, Method: r.Method, Value: r.Bytes(), Key: onResponse})
	}
}

// taking makes a write that is brought a parcel, and refuses it at first if the parcel says so.
func taking[T any](take func(*Invocation, T) parcel) Method {
	return Method{true, func(c *Invocation) Object {
		var in T
		if err := json.Unmarshal(c.Argument, &in); err != nil {
			c.World.Failf("%s of %s is given %q: %v", c.Method, c.Group, c.Argument, err)
		}
		p := take(c, in)
		if c.World.Post.refuses(c.Method+p.String(), p.Failures%stuck) {
			return nil
		}
		c.World.Post.woke(p.Sender, strconv.Itoa(p.Tag))
		return Object{}
	}}
}

func (c *Client) traderCall(g *TrackedGroup) (string, Argument) {
	arg := Argument{Key: Pick(c.Rand, steadyEndpoint, fickleEndpoint), N: Pick[int64](c.Rand, 1, 1, 2)}
	if g.Level == call.Causal { // its sites can't agree on a parcel's number
		arg.Item = strconv.Itoa(c.Unique())
	}
	if c.Chance(0.05) {
		arg.Limit = Pick(c.Rand, 1, 1, 2)
	}
	if c.Chance(0.6) {
		if c.tickets && (!slices.Contains(c.Faults, "upgrade") || c.Stats["upgrades finished"] > 0) && c.Chance(0.8) {
			arg.Player, arg.Item, arg.N, arg.Lat = goesAlone, strconv.Itoa(c.Unique()), Pick[int64](c.Rand, 1, 1, 2, 20), Pick[int64](c.Rand, 0, 0, 30, 300, 3000)
			if arg.Lat > 0 && c.Chance(0.3) {
				arg.Limit = stuck
			}
		}
		return Pick(c.Rand, "ask", "ask", "tell"), arg
	}
	if arg.Key, arg.N = Pick(c.Rand, c.GroupsOf(trader)...).Name, Pick[int64](c.Rand, 1, 3, 12); c.Chance(0.2) {
		arg.Key = doomedTrader.Name
	}
	return "burst", arg
}
