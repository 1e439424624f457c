package outbox

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/state"
	"tagalong/internal/outbound"
	"tagalong/internal/tools/sim"
	"tagalong/internal/tools/sim/stage"
	"tagalong/internal/wire"
)

// store is a stage whose service answers with a request's body.
type store struct {
	*stage.Stage
	received map[string]int // by key
	order    []string       // of the keys, with repeats
	failing  float64        // the share of attempts that it takes, and then fails
}

func atStore(play func(*store)) func(*stage.Stage) {
	return func(on *stage.Stage) {
		s := &store{Stage: on, received: map[string]int{}}
		s.Service = func(r *outbound.Request) (outbound.Response, time.Duration) {
			s.received[r.Key]++
			s.order = append(s.order, r.Key)
			response := outbound.Response{Status: 200, Body: r.Body}
			if s.Chance(s.failing) {
				response = sim.Pick(s.Rand, outbound.Response{Status: 503}, outbound.Response{Failure: "no answer"})
			}
			return response, sim.Between(s.Rand, ms, 300*ms)
		}
		play(s)
	}
}

func nameStore(s *stage.Stage, released uint64) {
	table := outbound.Table{Endpoints: map[string]outbound.Endpoint{"store": {}}, Released: released}
	s.Demand("name an endpoint", func(n *node.Node, done func(*call.Error)) { n.SetSetting(outbound.Setting, sim.Encode(table), done) })
}

// openStore also finds a group whose gateway is neither its voter nor the root's owner.
func openStore(s *stage.Stage) {
	for gateway(s) != s.ByName["r2"] {
		s.G = s.AddGroup("post", call.Strict)
		s.Write(s.G.Group, "lease", sim.Argument{Key: "k", Lat: 1})
	}
	s.SettleOn(s.Owner, s.A, s.B)
	deployBusyPost(s)
	nameStore(s, 0)
}

// awaitResponses demands that just the requests which have committed have left, and that each has had its response.
func (s *store) awaitResponses(least int, limit time.Duration) {
	s.Await(limit, func() string {
		var book struct{ Counts map[string]int64 }
		if json.Unmarshal(s.CallAt(s.D, call.Request{Group: s.G.Group, Method: "audit", Argument: []byte("{}")}).Result, &book) != nil {
			return "the group can't be audited"
		}
		for key := range s.received {
			if book.Counts["asked/"+key] == 0 {
				s.Failf("a request has left that never committed")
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
func gateway(s *stage.Stage) *sim.Machine {
	shard := directory.Parent(state.GroupOf(s.G.Group)).Public()
	for _, m := range s.Machines {
		if voter := m.Disk.VoterOf(shard); voter != nil && voter.Promised.Owner == stage.ID(m) {
			return m
		}
	}
	s.Failf("%s has no owner", shard)
	return nil
}

func (s *store) mustHaveSent(requests int) {
	if sent := len(s.received); sent != requests {
		s.Failf("%d requests have left, not %d", sent, requests)
	}
}

var _ = Stories.Tell(
	stage.Story{Name: "requests meet faults, and a service that fails", Kind: stage.Posting, Play: atStore(func(s *store) {
		openStore(s.Stage)
		s.failing = 0.3
		for range 8 {
			s.Write(s.G.Group, "ask", sim.Argument{})
			entry := s.A.Process
			entry.Post(func() {
				entry.Node.Call(call.Request{Group: s.G.Group, Method: "ask", Argument: []byte("{}")}, func(call.Reply) {})
			})
			s.Pass(s.UpTo(sim.Pick(s.Rand, 5*ms, 400*ms)))
			end := unsettle(s.Stage, s.G)
			s.Pass(s.UpTo(1500 * ms))
			end()
		}
		s.failing = 0
		s.awaitResponses(8, 2*sim.ProgressWithin)
	}), Catches: []string{"a reply is not sent", "a request's key is its attempt's", "a request outlasts its response"}},

	stage.Story{Name: "an owner that reaches no other voter makes requests that never commit", Kind: stage.Posting, Play: atStore(func(s *store) {
		openStore(s.Stage)
		s.Drop(s.Owner, s.A)
		s.Drop(s.Owner, s.B)
		s.CallAt(s.Owner, call.Request{Group: s.G.Group, Method: "ask", Argument: []byte("{}"), Timeout: 300 * ms})
		s.Owner.Crash()
		s.Write(s.G.Group, "ask", sim.Argument{})
		s.awaitResponses(1, sim.ProgressWithin)
	}), Catches: []string{"a request leaves before its commit"}},

	stage.Story{Name: "the regional that sends a group's requests dies with one in flight", Kind: stage.Posting, Play: atStore(func(s *store) {
		openStore(s.Stage)
		s.Write(s.G.Group, "ask", sim.Argument{})
		s.Within(time.Second, func() bool { return len(s.received) > 0 })
		gateway(s.Stage).Crash()
		s.awaitResponses(1, 5*time.Second)
	})},

	stage.Story{Name: "an owner can't reach the regional that sends its requests", Kind: stage.Posting, Play: atStore(func(s *store) {
		openStore(s.Stage)
		reach := s.Drop(s.Owner, stage.Anyone, wire.Call)
		s.Write(s.G.Group, "ask", sim.Argument{})
		s.Pass(2 * outbound.Timeout)
		reach()
		s.awaitResponses(1, sim.ProgressWithin)
	}), Catches: []string{"a request counts as sent unanswered"}},

	stage.Story{Name: "requests wait long for their endpoint to be named", Kind: stage.Posting, Play: atStore(func(s *store) {
		deployBusyPost(s.Stage)
		s.Write(s.G.Group, "ask", sim.Argument{})
		s.Write(s.G.Group, "ask", sim.Argument{})
		s.BackOff()
		s.AwaitFailed(2)
		nameStore(s.Stage, 0)
		s.awaitResponses(2, 3*time.Second)
	})},

	stage.Story{Name: "requests are held after a restore, of which their regional is the last to hear", Kind: stage.Posting, Play: atStore(func(s *store) {
		openStore(s.Stage)
		s.Write(s.G.Group, "ask", sim.Argument{})
		s.awaitResponses(1, sim.ProgressWithin)
		hear := s.Drop(stage.Anyone, gateway(s.Stage), wire.Changes, wire.Answer, wire.Offer)
		s.BeginRestore()
		s.Pass(time.Second)
		s.Write(s.G.Group, "ask", sim.Argument{})
		s.Pass(2 * time.Second)
		hear()
		s.BackOff()
		s.AwaitFailed(1)
		s.mustHaveSent(1)
		nameStore(s.Stage, s.RaiseBarrier(1))
		s.awaitResponses(2, 3*time.Second)
	}), Catches: []string{"a request leaves a restored cluster"}},

	stage.Story{Name: "batches for a receiver that is gone come back amid faults", Kind: stage.Posting, Play: func(s *stage.Stage) {
		gone := stage.Named("post", "gone")
		deployBusyPost(s)
		count := func(g call.Group, key string, want int64) {
			s.Await(sim.ProgressWithin, func() string {
				if got := s.CountIn(g, key); got != want {
					return fmt.Sprintf("%s has %s %d messages, not %d", g, key, got, want)
				}
				return ""
			})
		}
		s.Write(gone, "keep", sim.Argument{})
		s.Write(s.G.Group, "give", sim.Argument{Key: gone.Name, N: 50})
		count(gone, "kept", 51)
		s.Demand("delete", func(n *node.Node, done func(*call.Error)) { n.Delete(gone, done) })
		s.Write(s.G.Group, "give", sim.Argument{Key: gone.Name, N: 300})
		s.Pass(s.UpTo(80 * ms))
		end := unsettle(s, s.G)
		s.Pass(s.UpTo(time.Second))
		end()
		count(s.G.Group, "returned", 300)
	}},
)
