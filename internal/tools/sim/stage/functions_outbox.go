package stage

import (
	"encoding/json"
	"fmt"
	"maps"
	"strconv"
	"strings"

	"tagalong/guest/typed"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/outbound"
	"tagalong/internal/tools/sim"
	"tagalong/internal/wire"
)

func init() {
	sim.Functions["kv"].Methods["misdirect"] = sim.Method{Write: true, Run: func(c *sim.Invocation) sim.Object {
		c.Emit(function.Effect{Op: function.Send, To: Named("kv", "nobody"), Method: "no such method", Value: c.Argument})
		return sim.Object{}
	}}
}

func init() {
	send := func(c *sim.Invocation, to call.Group) {
		c.Emit(function.Effect{Op: function.Send, To: to, Method: "hear", Value: []byte("{}")})
	}
	sim.Functions["news"] = sim.Native{Level: call.Strict, Methods: map[string]sim.Method{
		"broadcast": {Write: true, Run: func(c *sim.Invocation) sim.Object {
			for i := range 2 * c.Arg.N { // the second of each pair waits behind the first
				send(c, call.Group{Function: "missing", Name: strconv.FormatInt(i/2, 10)})
			}
			return sim.Object{}
		}},
		"tell": {Write: true, Run: func(c *sim.Invocation) sim.Object {
			send(c, call.Group{Function: "news", Name: "listener"})
			return sim.Object{}
		}},
		"hear": {Write: true, Run: func(c *sim.Invocation) sim.Object {
			c.World.Stats["news heard"]++
			return sim.Object{}
		}},
	}}
}

// busyPost is "post" with more methods.
var busyPost = func() map[string]sim.Method {
	methods := maps.Clone(sim.PostMethods)
	// It sends N messages, of which every From'th is refused once.
	methods["burst"] = sim.Method{Write: true, Run: sim.Current(func(c *sim.Invocation) {
		first := c.Add("sent/"+c.Arg.Key, c.Arg.N) - c.Arg.N + 1
		for n := first; n < first+c.Arg.N; n++ {
			message := sim.Argument{N: n}
			if c.Arg.From > 0 && n%int64(c.Arg.From) == 0 {
				message.Limit = 1
			}
			c.Emit(function.Effect{Op: function.Send, To: Named("post", c.Arg.Key), Method: "receive", Value: sim.Encode(message)})
		}
	})}
	sim.Functions["busy post"] = sim.Native{Level: call.Strict, Whole: "audit", Methods: methods}
	return methods
}()

func init() {
	busyPost["ask"] = sim.Method{Write: true, Run: sim.Current(func(c *sim.Invocation) {
		key := fmt.Sprint(c.Seed) // so each run has its own, and one that never commits can be told
		c.Add("asked/"+key, 1)
		r := outbound.Request{Key: key, Method: "POST", Body: []byte(key), Context: sim.Encode(key)}
		c.Emit(function.Effect{Op: function.Send, To: Named(outbound.Function, "store"), Method: r.Method, Value: wire.Encode(&r), Key: "answered"})
	})}
	busyPost["answered"] = sim.Method{Write: true, Run: sim.Current(func(c *sim.Invocation) {
		var r typed.Response[string]
		if json.Unmarshal(c.Argument, &r) != nil || r.Status != 200 || r.Body != r.Context || c.Add("answered/"+r.Context, 1) != c.Count("asked/"+r.Context) {
			c.Add("wrong/a response came twice, or for another request", 1)
		}
	})}
	// try makes N requests that go alone, to the path in its key. Limit is their lifetime in milliseconds, if any.
	busyPost["try"] = sim.Method{Write: true, Run: sim.Current(func(c *sim.Invocation) {
		now, deadline := c.Now.UnixMilli(), int64(0)
		if c.Arg.Limit > 0 {
			deadline = now + int64(c.Arg.Limit)
		}
		for i := range int(c.Arg.N) {
			key := fmt.Sprint(c.Seed, "-", i)
			r := outbound.Request{Key: key, Method: "POST", Path: c.Arg.Key, Context: sim.Encode(deadline)}
			c.Emit(function.Effect{Op: function.Send, To: Named(outbound.Function, outbound.Alone("store", key, i, now, deadline)), Method: r.Method, Value: r.Bytes(), Key: "tried"})
		}
	})}
	busyPost["tried"] = sim.Method{Write: true, Run: sim.Current(func(c *sim.Invocation) {
		var r typed.Response[int64]
		if json.Unmarshal(c.Argument, &r) != nil || r.Status == 0 && (r.Context == 0 || c.Now.UnixMilli() < r.Context-100) {
			c.Add("wrong/a request was given up early", 1)
		}
		c.Add(fmt.Sprint("status/", r.Status), 1)
	})}
	busyPost["give"] = sim.Method{Write: true, Run: sim.Current(func(c *sim.Invocation) {
		for n := range c.Arg.N {
			c.Emit(function.Effect{Op: function.Send, To: Named("post", c.Arg.Key), Method: "keep", Value: sim.Encode(sim.Argument{N: n}), Key: "returned"})
		}
	})}
	busyPost["keep"] = sim.Method{Write: true, Run: sim.Current(func(c *sim.Invocation) { c.Add("kept", 1) })}
	busyPost["returned"] = sim.Method{Write: true, Run: sim.Current(func(c *sim.Invocation) {
		var r typed.Returned[sim.Argument]
		if json.Unmarshal(c.Argument, &r) != nil || r.Method != "keep" || c.Add("returned", 1) != r.Argument.N+1 {
			c.Add("wrong/a message came back twice, or out of order", 1)
		}
	})}
}

func init() {
	sim.Functions["payer"] = sim.Native{Level: call.Strict, Methods: map[string]sim.Method{
		"pay": {Write: true, Run: func(c *sim.Invocation) sim.Object {
			c.Emit(function.Effect{Op: function.Send, To: Named("brief", c.Arg.Key), Method: "add", Value: []byte(`{"key":"n","n":1}`), Key: "returned"})
			return sim.Object{}
		}},
		"returned": {Write: true, Run: func(c *sim.Invocation) sim.Object {
			c.Emit(function.Effect{Op: function.Put, Key: "returned", Value: []byte("1")})
			return sim.Object{}
		}},
		"look": {Write: true, Run: func(c *sim.Invocation) sim.Object {
			_, returned := c.State.Get("returned")
			return sim.Object{"returned": returned}
		}},
	}}
}

// A courier's bags are a thousand times a usual message, so that a few dozen meet the limits on sizes.
const BagBytes = 200_000

// A bag goes along a route, and each stop counts it under its tag. The broken release fails at every stop.
func init() {
	pass := func(c *sim.Invocation, tag int) {
		next, rest, _ := strings.Cut(c.Arg.Key, ",")
		c.Emit(function.Effect{Op: function.Send, To: Courier(next), Method: "take", Value: sim.Encode(sim.Argument{Key: rest, Tag: tag, Value: new(strings.Repeat("x", BagBytes))})})
	}
	sim.Functions["courier"] = sim.Native{Level: call.Strict, Whole: "", Methods: map[string]sim.Method{
		"ship": {Write: true, Run: func(c *sim.Invocation) sim.Object {
			for n := range int(c.Arg.N) {
				pass(c, 100*c.Arg.Tag+n)
			}
			c.Add("owed", c.Arg.N*int64(strings.Count(c.Arg.Key, ",")))
			return sim.Object{}
		}},
		"take": {Write: true, Run: func(c *sim.Invocation) sim.Object {
			if c.Code.Module == fmt.Sprint("release", sim.BrokenRelease) {
				return nil
			}
			if c.Add("owed", -1); c.Add(fmt.Sprint(c.Arg.Tag, "/", c.Arg.Key), 1) > 1 {
				c.Add("twice", 1)
			}
			if c.Arg.Key != "" {
				pass(c, c.Arg.Tag)
			}
			return sim.Object{}
		}},
		"audit": {Write: false, Run: func(c *sim.Invocation) sim.Object {
			return sim.Object{"counts": sim.Object{"owed": c.Count("owed"), "twice": c.Count("twice")}}
		}},
	}}
}

func Courier(name string) call.Group { return Named("courier", name) }

// A depot's parcels pass along a route, and grow a little at each stop. The broken release fails all that no client has called.
func init() {
	const parcelBytes = 100_000
	owed := func(write func(*sim.Invocation)) sim.Method {
		return sim.Method{Write: true, Run: func(c *sim.Invocation) sim.Object {
			if c.Code.Module == fmt.Sprint("release", sim.BrokenRelease) {
				c.Reason = strings.Repeat(", no", 250)
				return nil
			}
			write(c)
			return sim.Object{}
		}}
	}
	pass := func(c *sim.Invocation, route, content string) {
		next, rest, _ := strings.Cut(route, ",")
		c.Emit(function.Effect{Op: function.Send, To: Depot(next), Method: "take", Value: sim.Encode(sim.Argument{Key: rest, Value: &content})})
	}
	each := func(do func(c *sim.Invocation, key string)) sim.Method {
		return sim.Method{Write: true, Run: func(c *sim.Invocation) sim.Object {
			for n := range c.Arg.N {
				do(c, strconv.FormatInt(n, 10))
			}
			return sim.Object{}
		}}
	}
	sim.Functions["depot"] = sim.Native{Level: call.Strict, Whole: "", Methods: map[string]sim.Method{
		"ship": each(func(c *sim.Invocation, _ string) { pass(c, c.Arg.Key, strings.Repeat("x", parcelBytes)) }),
		"take": owed(func(c *sim.Invocation) {
			if c.Arg.Key == "" {
				c.Add("done", 1)
			} else {
				pass(c, c.Arg.Key, *c.Arg.Value+strings.Repeat("x", parcelBytes/10))
			}
		}),
		"page": owed(func(c *sim.Invocation) {
			for range 10 {
				pass(c, "end", strings.Repeat("x", parcelBytes))
			}
			if c.Arg.N > 1 {
				c.Emit(function.Effect{Op: function.Send, To: c.Group, Method: "page", Value: sim.Encode(sim.Argument{N: c.Arg.N - 1})})
			}
		}),
		// A depot sends itself a parcel again and again. The first release doubles it each time.
		"breed": owed(func(c *sim.Invocation) {
			next := function.Effect{Op: function.Send, To: c.Group, Method: "breed", Value: sim.Encode(sim.Argument{N: c.Arg.N - 1, Value: c.Arg.Value})}
			if c.Arg.N == 0 {
				c.Add("done", 1)
			} else if c.Emit(next); c.Code.Module == "release0" {
				c.Emit(next)
			}
		}),
		"order": each(func(c *sim.Invocation, key string) {
			r := outbound.Request{Key: key, Method: "GET"}
			c.Emit(function.Effect{Op: function.Send, To: Named(outbound.Function, "store"), Method: r.Method, Value: wire.Encode(&r), Key: "note"})
		}),
		"arm": each(func(c *sim.Invocation, key string) {
			c.Emit(function.Effect{Op: function.SetTimer, Key: key, Method: "note", Value: []byte("{}"), At: c.Millis() + 1})
		}),
		"note":  owed(func(c *sim.Invocation) { c.Put(fmt.Sprint(c.Add("done", 1)), "noted") }),
		"count": {Write: false, Run: func(c *sim.Invocation) sim.Object { return sim.Object{"done": c.Count("done")} }},
	}}
}

func Depot(name string) call.Group { return Named("depot", name) }
