package sim

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/knownbug"
	"tagalong/internal/node"
	"tagalong/internal/outbound"
	"tagalong/internal/wire"
)

// A depot's parcels pass along a route, and grow a little at each stop. The broken release fails all that no client has called.
func init() {
	const parcelBytes = 100_000
	owed := func(write func(*invocation)) method {
		return method{true, func(c *invocation) object {
			if c.Code.Module == fmt.Sprint("release", brokenRelease) {
				c.reason = strings.Repeat(", no", 250)
				return nil
			}
			write(c)
			return object{}
		}}
	}
	pass := func(c *invocation, route, content string) {
		next, rest, _ := strings.Cut(route, ",")
		c.emit(function.Effect{Op: function.Send, To: depot(next), Method: "take", Value: encode(argument{Key: rest, Value: &content})})
	}
	each := func(do func(c *invocation, key string)) method {
		return method{true, func(c *invocation) object {
			for n := range c.arg.N {
				do(c, strconv.FormatInt(n, 10))
			}
			return object{}
		}}
	}
	functions["depot"] = native{call.Strict, "", map[string]method{
		"ship": each(func(c *invocation, _ string) { pass(c, c.arg.Key, strings.Repeat("x", parcelBytes)) }),
		"take": owed(func(c *invocation) {
			if c.arg.Key == "" {
				c.add("done", 1)
			} else {
				pass(c, c.arg.Key, *c.arg.Value+strings.Repeat("x", parcelBytes/10))
			}
		}),
		"page": owed(func(c *invocation) {
			for range 10 {
				pass(c, "end", strings.Repeat("x", parcelBytes))
			}
			if c.arg.N > 1 {
				c.emit(function.Effect{Op: function.Send, To: c.Group, Method: "page", Value: encode(argument{N: c.arg.N - 1})})
			}
		}),
		// A depot sends itself a parcel again and again. The first release doubles it each time.
		"breed": owed(func(c *invocation) {
			next := function.Effect{Op: function.Send, To: c.Group, Method: "breed", Value: encode(argument{N: c.arg.N - 1, Value: c.arg.Value})}
			if c.arg.N == 0 {
				c.add("done", 1)
			} else if c.emit(next); c.Code.Module == "release0" {
				c.emit(next)
			}
		}),
		"order": each(func(c *invocation, key string) {
			r := outbound.Request{Key: key, Method: "GET"}
			c.emit(function.Effect{Op: function.Send, To: named(outbound.Function, "store"), Method: r.Method, Value: wire.Encode(&r), Key: "note"})
		}),
		"arm": each(func(c *invocation, key string) {
			c.emit(function.Effect{Op: function.SetTimer, Key: key, Method: "note", Value: []byte("{}"), At: c.now() + 1})
		}),
		"note":  owed(func(c *invocation) { c.put(fmt.Sprint(c.add("done", 1)), "noted") }),
		"count": {false, func(c *invocation) object { return object{"done": c.count("done")} }},
	}}
}

func depot(name string) call.Group { return named("depot", name) }

func (s *stage) deployDepots(release int) { s.demand("deploy", deployment("depot", release)) }

func (s *stage) holdDepots(d time.Duration, names ...string) {
	for _, name := range names {
		s.write(depot(name), "ship", argument{})
		s.demand("hold", func(n *node.Node, done func(*call.Error)) { n.HoldMessages(depot(name), d, done) })
	}
}

func (s *stage) awaitDone(name string, want int64) {
	s.await(time.Minute, func() string {
		var got struct{ Done int64 }
		if _ = json.Unmarshal(s.callAt(s.d, invoking(depot(name), "count", "{}", "")).Result, &got); got.Done != want {
			return fmt.Sprintf("depot %s has done %d of %d", name, got.Done, want)
		}
		return ""
	})
}

func (s *stage) mustKeepDepotWithin(name string, bytes int64) {
	if has := s.mostBytes(depot(name)); has > bytes {
		s.failf("depot %s has %d bytes", name, has)
	}
}

var _ = outboxStories.tell(story{
	name: "each group of a ring is full of messages that make more", kind: strict,
	catches: []string{"owed work is refused for room", "a full group takes no message from a fuller one"},
	play: func(s *stage) {
		ring := []string{"a", "b", "c"}[:1+s.rand.IntN(3)]
		s.deployDepots(0)
		s.holdDepots(time.Hour, ring...)
		for i, name := range ring {
			s.write(depot(name), "ship", argument{Key: ring[(i+1)%len(ring)] + "," + ring[(i+2)%len(ring)], N: 83})
		}
		for _, name := range ring {
			s.b.operate(func(n *node.Node, done func(*call.Error)) { n.HoldMessages(depot(name), 0, done) }, func(*call.Error) {})
		}
		for _, name := range ring {
			s.awaitDone(name, 83)
		}
	},
}, story{
	name: "groups send through a hub to one that takes nothing for a while", kind: strict, catches: []string{"a full group takes any message"},
	play: func(s *stage) {
		s.deployDepots(0)
		s.holdDepots(time.Hour, "end")
		for _, name := range []string{"a", "b"} {
			s.write(depot(name), "ship", argument{Key: "hub,end", N: 50})
		}
		s.pass(4 * time.Second)
		s.mustKeepDepotWithin("hub", call.MaxGroupBytes+200_000)
		s.holdDepots(0, "end")
		s.awaitDone("end", 100)
	},
}, story{
	name: "a group broadcasts in pages to one that takes nothing for a while", kind: strict, catches: []string{"a group takes any message from itself"},
	play: func(s *stage) {
		s.deployDepots(0)
		s.holdDepots(time.Hour, "end")
		s.write(depot("a"), "page", argument{N: 10})
		s.pass(3 * time.Second)
		s.mustKeepDepotWithin("a", call.MaxGroupBytes)
		s.write(depot("a"), "note", argument{})
		s.holdDepots(0, "end")
		s.awaitDone("end", 100)
	},
}, story{
	name: "two groups' failed messages to each other are mended", kind: strict, catches: []string{"mended messages jam their sender"},
	play: func(s *stage) {
		lacking := functions["depot"].manifest()
		delete(lacking.Methods, "take")
		s.demand("deploy", func(n *node.Node, done func(*call.Error)) {
			n.Deploy("depot", function.Code{Module: "lacking", Export: "depot"}, lacking, func(_ function.Deployment, err *call.Error) { done(err) })
		})
		s.write(depot("a"), "ship", argument{Key: "b,a", N: 25})
		s.write(depot("b"), "ship", argument{Key: "a,b", N: 25})
		s.pass(40 * time.Second)
		s.deployDepots(0)
		s.awaitDone("a", 25)
		s.awaitDone("b", 25)
	},
}, story{
	name: "large responses come while their method fails", kind: strict, catches: []string{"requests leave while responses pile up"},
	play: func(s *stage) {
		s.service = func(*outbound.Request) (outbound.Response, time.Duration) {
			return outbound.Response{Status: 200, Body: []byte(strings.Repeat("x", 120_000))}, ms
		}
		s.nameStore(0)
		s.deployDepots(brokenRelease)
		s.write(depot("a"), "order", argument{N: 80})
		s.pass(15 * time.Second)
		s.mustKeepDepotWithin("a", call.MaxGroupBytes)
		s.deployDepots(0)
		s.awaitDone("a", 80)
	},
})

func TestThousandsOfFailedTimersKeepShortCausesAndAllRingAfterADeploy(t *testing.T) {
	t.Parallel()
	playOnce(t, strict, func(s *stage) {
		const timers = 2500
		s.deployDepots(brokenRelease)
		s.write(depot("a"), "arm", argument{N: timers})
		s.pass(140 * time.Second) // so that their own next attempts are minutes off
		s.mustKeepDepotWithin("a", timers*200)
		s.deployDepots(0)
		s.awaitDone("a", timers)
	})
}

func (s *stage) mostBytes(groups ...call.Group) (most int64) {
	for _, m := range s.machines {
		for _, g := range groups {
			if voter := m.disk.voterOf(g); voter != nil {
				most = max(most, voter.Header.Bytes)
			}
		}
	}
	return most
}

func TestARingThatHasBredToItsLimitDrainsOnceItsMessagesAreOnlyPassedOn(t *testing.T) {
	t.Parallel()
	var jammed int64
	playOnce(t, strict, func(s *stage) {
		s.deployDepots(0)
		s.holdDepots(time.Second, "b")
		s.write(depot("b"), "breed", argument{N: 2, Value: new(strings.Repeat("x", 20_000))})
		wrapping := s.mostBytes(depot("b"))/2 - 20_000
		// These fill the limit so closely that a failure's cause takes the last one's room, as it does among small messages.
		s.write(depot("a"), "breed", argument{N: 6, Value: new(strings.Repeat("x", int(1<<20-wrapping)))})
		s.pass(time.Minute)
		jammed = s.mostBytes(depot("a"))
		s.deployDepots(1)
		if !s.within(time.Minute, func() bool { return s.mostBytes(depot("a")) < 1000 }) {
			s.failf("the depot still has %d bytes", s.mostBytes(depot("a")))
		}
	})
	knownbug.Shows(t, "breeding-ring-jams", func() error {
		if jammed > call.MaxGroupBytes {
			return fmt.Errorf("until the deploy a depot kept %d bytes", jammed)
		}
		return nil
	})
}
