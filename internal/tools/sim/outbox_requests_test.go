package sim

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"tagalong/guest/typed"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/state"
	"tagalong/internal/outbound"
	"tagalong/internal/wire"
)

func TestSeedsWithTraders(t *testing.T) {
	t.Parallel()
	summary := sweep(t, TradeFrom, *seeds/5)
	t.Logf("\n%s", summary)
	for _, name := range []string{"requests sent", "requests repeated", "requests failed", "messages returned", "fed repeats", "fed $delete",
		"moves", "takeovers", "disks lost", "pairs of disks lost", "upgrades finished"} {
		if summary.Stats[name] == 0 {
			t.Errorf("no seed had %s", name)
		}
	}
}

func init() {
	busyPost["ask"] = method{true, current(func(c *invocation) {
		key := fmt.Sprint(c.Seed) // so each run has its own, and one that never commits can be told
		c.add("asked/"+key, 1)
		r := outbound.Request{Key: key, Method: "POST", Body: []byte(key), Context: encode(key)}
		c.emit(function.Effect{Op: function.Send, To: named(outbound.Function, "store"), Method: r.Method, Value: wire.Encode(&r), Key: "answered"})
	})}
	busyPost["answered"] = method{true, current(func(c *invocation) {
		var r typed.Response[string]
		if json.Unmarshal(c.Argument, &r) != nil || r.Status != 200 || r.Body != r.Context || c.add("answered/"+r.Context, 1) != c.count("asked/"+r.Context) {
			c.add("wrong/a response came twice, or for another request", 1)
		}
	})}
	busyPost["give"] = method{true, current(func(c *invocation) {
		for n := range c.arg.N {
			c.emit(function.Effect{Op: function.Send, To: named("post", c.arg.Key), Method: "keep", Value: encode(argument{N: n}), Key: "returned"})
		}
	})}
	busyPost["keep"] = method{true, current(func(c *invocation) { c.add("kept", 1) })}
	busyPost["returned"] = method{true, current(func(c *invocation) {
		var r typed.Returned[argument]
		if json.Unmarshal(c.Argument, &r) != nil || r.Method != "keep" || c.add("returned", 1) != r.Argument.N+1 {
			c.add("wrong/a message came back twice, or out of order", 1)
		}
	})}
}

// store is a stage whose service answers with a request's body.
type store struct {
	*stage
	received map[string]int // by key
	order    []string       // of the keys, with repeats
	failing  float64        // the share of attempts that it takes, and then fails
}

func atStore(play func(*store)) func(*stage) {
	return func(on *stage) {
		s := &store{stage: on, received: map[string]int{}}
		s.service = func(r *outbound.Request) (outbound.Response, time.Duration) {
			s.received[r.Key]++
			s.order = append(s.order, r.Key)
			response := outbound.Response{Status: 200, Body: r.Body}
			if s.chance(s.failing) {
				response = pick(s.rand, outbound.Response{Status: 503}, outbound.Response{Failure: "no answer"})
			}
			return response, between(s.rand, ms, 300*ms)
		}
		play(s)
	}
}

func (s *stage) nameStore(released uint64) {
	table := outbound.Table{Endpoints: map[string]outbound.Endpoint{"store": {}}, Released: released}
	s.demand("name an endpoint", func(n *node.Node, done func(*call.Error)) { n.SetSetting(outbound.Setting, encode(table), done) })
}

// openStore also finds a group whose gateway is neither its voter nor the root's owner.
func (s *stage) openStore() {
	for s.gateway() != s.byName["r2"] {
		s.g = s.addGroup("post", call.Strict)
		s.write(s.g.Group, "lease", argument{Key: "k", Lat: 1})
	}
	s.settleOn(s.owner, s.a, s.b)
	s.deployBusyPost()
	s.nameStore(0)
}

// awaitResponses demands that just the requests which have committed have left, and that each has had its response.
func (s *store) awaitResponses(least int, limit time.Duration) {
	s.await(limit, func() string {
		var book struct{ Counts map[string]int64 }
		if json.Unmarshal(s.callAt(s.d, call.Request{Group: s.g.Group, Method: "audit", Argument: []byte("{}")}).Result, &book) != nil {
			return "the group can't be audited"
		}
		for key := range s.received {
			if book.Counts["asked/"+key] == 0 {
				s.failf("a request has left that never committed")
			}
		}
		for name := range book.Counts {
			if key, asked := strings.CutPrefix(name, "asked/"); asked && (s.received[key] == 0 || book.Counts["answered/"+key] == 0) {
				return "a request has committed, and has had no response"
			}
		}
		if len(s.received) < least {
			return "too few requests have left"
		}
		return ""
	})
}

// gateway is the regional that sends the group's requests.
func (s *stage) gateway() *machine {
	shard := directory.Parent(state.GroupOf(s.g.Group)).Public()
	for _, m := range s.machines {
		if voter := m.disk.voterOf(shard); voter != nil && voter.Promised.Owner == m.id() {
			return m
		}
	}
	s.failf("%s has no owner", shard)
	return nil
}

func (s *store) mustHaveSent(requests int) {
	if sent := len(s.received); sent != requests {
		s.failf("%d requests have left, not %d", sent, requests)
	}
}

var _ = outboxStories.tell(
	story{"requests meet faults, and a service that fails", posting, atStore(func(s *store) {
		s.openStore()
		s.failing = 0.3
		for range 8 {
			s.write(s.g.Group, "ask", argument{})
			entry := s.a.process
			entry.post(func() {
				entry.node.Call(call.Request{Group: s.g.Group, Method: "ask", Argument: []byte("{}")}, func(call.Reply) {})
			})
			s.pass(s.upTo(pick(s.rand, 5*ms, 400*ms)))
			end := s.unsettle(s.g)
			s.pass(s.upTo(1500 * ms))
			end()
		}
		s.failing = 0
		s.awaitResponses(8, 2*progressWithin)
	}), []string{"a reply is not sent", "a request's key is its attempt's", "a request outlasts its response"}},

	story{"an owner that reaches no other voter makes requests that never commit", posting, atStore(func(s *store) {
		s.openStore()
		s.drop(s.owner, s.a)
		s.drop(s.owner, s.b)
		s.callAt(s.owner, call.Request{Group: s.g.Group, Method: "ask", Argument: []byte("{}"), Timeout: 300 * ms})
		s.owner.crash()
		s.write(s.g.Group, "ask", argument{})
		s.awaitResponses(1, progressWithin)
	}), []string{"a request leaves before its commit"}},

	story{"the regional that sends a group's requests dies with one in flight", posting, atStore(func(s *store) {
		s.openStore()
		s.write(s.g.Group, "ask", argument{})
		s.within(time.Second, func() bool { return len(s.received) > 0 })
		s.gateway().crash()
		s.awaitResponses(1, 5*time.Second)
	}), nil},

	story{"an owner can't reach the regional that sends its requests", posting, atStore(func(s *store) {
		s.openStore()
		reach := s.drop(s.owner, anyone, wire.Call)
		s.write(s.g.Group, "ask", argument{})
		s.pass(2 * outbound.Timeout)
		reach()
		s.awaitResponses(1, progressWithin)
	}), []string{"a request counts as sent unanswered"}},

	story{"requests wait long for their endpoint to be named", posting, atStore(func(s *store) {
		s.deployBusyPost()
		s.write(s.g.Group, "ask", argument{})
		s.write(s.g.Group, "ask", argument{})
		s.backOff()
		s.awaitFailed(2)
		s.nameStore(0)
		s.awaitResponses(2, 3*time.Second)
	}), nil},

	story{"requests are held after a restore, of which their regional is the last to hear", posting, atStore(func(s *store) {
		s.openStore()
		s.write(s.g.Group, "ask", argument{})
		s.awaitResponses(1, progressWithin)
		hear := s.drop(anyone, s.gateway(), wire.Changes, wire.Answer, wire.Offer)
		s.beginRestore()
		s.pass(time.Second)
		s.write(s.g.Group, "ask", argument{})
		s.pass(2 * time.Second)
		hear()
		s.backOff()
		s.awaitFailed(1)
		s.mustHaveSent(1)
		s.nameStore(s.raiseBarrier(1))
		s.awaitResponses(2, 3*time.Second)
	}), []string{"a request leaves a restored cluster"}},

	story{"batches for a receiver that is gone come back amid faults", posting, func(s *stage) {
		gone := named("post", "gone")
		s.deployBusyPost()
		count := func(g call.Group, key string, want int64) {
			s.await(progressWithin, func() string {
				if got := s.countIn(g, key); got != want {
					return fmt.Sprintf("%s has %s %d messages, not %d", g, key, got, want)
				}
				return ""
			})
		}
		s.write(gone, "keep", argument{})
		s.write(s.g.Group, "give", argument{Key: gone.Name, N: 50})
		count(gone, "kept", 51)
		s.demand("delete", func(n *node.Node, done func(*call.Error)) { n.Delete(gone, done) })
		s.write(s.g.Group, "give", argument{Key: gone.Name, N: 300})
		s.pass(s.upTo(80 * ms))
		end := s.unsettle(s.g)
		s.pass(s.upTo(time.Second))
		end()
		count(s.g.Group, "returned", 300)
	}, nil},
)
