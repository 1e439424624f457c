package sim

import (
	"encoding/json"
	"fmt"
	"maps"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/wire"
)

// These methods of kv share one key, of which the checker knows nothing.
func init() {
	const key = "window"
	maps.Copy(functions["kv"].methods, map[string]method{
		"open": {true, func(c *invocation) object {
			c.emit(function.Effect{Op: function.AddFor, Key: key, N: c.arg.N, At: c.Now.UnixMilli() + c.arg.Lat})
			return object{}
		}},
		"hit":  {true, func(c *invocation) object { return object{"count": c.add(key, c.arg.N)} }},
		"bank": {true, func(c *invocation) object { return object{"count": c.add("c/bank", c.count(key))} }},
		"jot": {true, func(c *invocation) object {
			c.put(key, "a lantern")
			return object{}
		}},
		"shut": {true, func(c *invocation) object {
			c.emit(function.Effect{Op: function.Delete, Key: key})
			return object{}
		}},
		"peek": {false, func(c *invocation) object {
			e, _ := c.State.Entry(key)
			return object{"value": string(e.AppendValue(nil))}
		}},
	})
}

func (s *stage) counting(method string, n int64, lasts time.Duration) *request {
	return &request{group: s.g, id: s.timedID(0), method: method, arg: argument{Key: potKey, N: n, Lat: lasts.Milliseconds(), Tag: s.unique()}}
}

func (s *stage) mustPeek(at *machine, want string) {
	var got struct{ Value string }
	op := s.stranger().must(&request{group: s.g, method: "peek"}, at, progressWithin)
	if json.Unmarshal(op.Result, &got) != nil || got.Value != want {
		s.failf("%s shows %s, and not %q", at.Name, op.Result, want)
	}
}

// mustEndWithPot heals, and counts. The checker can't say what a local take has left, since its result may be of a run that doesn't count.
func (s *stage) mustEndWithPot(want int64) {
	s.heal()
	s.pass(5 * time.Second)
	s.expect(s.owner.Name, invoking(s.g.Group, "count", `{"key":"`+potKey+`"}`, ""), fmt.Sprintf(`{"count":%d}`, want))
}

// strand makes c and d sites that have seen the given writes. Then it cuts c off.
func (s *stage) strand(first ...*request) (release func()) {
	s.useCopy(s.c)
	s.useCopy(s.d)
	writer := s.stranger()
	for _, r := range first {
		s.as(writer, s.d, r)
	}
	s.as(writer, s.c, s.dump()) // its site may be older than the owner, which then doesn't feed it yet
	s.pass(1500 * ms)
	return s.isolate(s.c)
}

// stranded makes a call at c, which takes a moment to find that it is cut off.
func (s *stage) stranded(r *request) {
	s.await(progressWithin, func() string {
		if reply := outcome(s.world, func(then func(call.Reply)) { s.stranger().attempt(r, s.c, 2*time.Second, then) }); reply.Err != nil {
			return reply.Err.Error()
		}
		return ""
	})
}

var _ = copiesStories.tell(
	story{"a site takes a pot to which another goes on adding", causal, func(s *stage) {
		s.strand(s.counting("add", 1, 0))
		s.do(s.d, s.counting("add", 20, 0))
		s.stranded(s.counting("take", 0, 0))
		s.mustEndWithPot(20)
	}, []string{"delete takes adds that it never saw"}},

	story{"a site takes what it has just added", causal, func(s *stage) {
		s.strand()
		s.stranded(s.counting("add", 5, 0))
		s.stranded(s.counting("take", 0, 0))
		s.mustEndWithPot(0)
	}, []string{"delete spares its site's pending adds"}},

	story{"a late take has seen less than an earlier one", causal, func(s *stage) {
		s.strand(s.counting("add", 1, 0))
		s.do(s.d, s.counting("add", 20, 0))
		s.useCopy(s.a)
		s.pass(1500 * ms)
		deaf := s.drop(s.a, anyone, wire.Call)
		s.mustBeLocal(outcome(s.world, func(then func(call.Reply)) { s.stranger().attempt(s.counting("take", 0, 0), s.a, 3*time.Second, then) }))
		s.do(s.d, s.counting("add", 300, 0))
		s.pass(500 * ms)
		deaf()
		s.pass(time.Second)
		s.stranded(s.counting("take", 0, 0))
		s.mustEndWithPot(300)
	}, []string{"stale delete gives adds back"}},

	story{"a site takes an add that counts from another site", causal, func(s *stage) {
		s.strand()
		add := s.counting("add", 5, 0)
		s.stranded(add)
		s.do(s.d, add)
		s.stranded(s.counting("take", 0, 0))
		s.mustEndWithPot(0)
	}, []string{"delete spares an add that was sent twice"}},

	story{"a take comes long after adds that it never saw", causal, func(s *stage) {
		s.strand()
		s.stranded(s.counting("take", 0, 0))
		rejoin := s.isolate(s.d) // for an add of another stream than the last one's
		s.mustBeLocal(outcome(s.world, func(then func(call.Reply)) { s.stranger().attempt(s.counting("add", 20, 0), s.d, 3*time.Second, then) }))
		rejoin()
		s.pass(3 * time.Second)
		s.sleep(time.Minute)
		s.stranger().must(s.counting("add", 1, 0), s.a, progressWithin)
		s.pass(time.Second)
		s.mustEndWithPot(21)
	}, []string{"tally forgets what a site has not seen"}},

	story{"a counter ends while a site is cut off with an add to it", causal, func(s *stage) {
		release := s.strand(s.counting("open", 1, 6*time.Second))
		s.stranded(s.counting("hit", 20, 0))
		s.pass(6 * time.Second)
		s.mustPeek(s.c, "")
		s.do(s.d, s.counting("open", 300, time.Minute))
		release()
		s.pass(5 * time.Second)
		s.mustPeek(s.owner, "300")
	}, []string{"call sees an expired key", "add outlives its counter"}},

	story{"an add comes after its counter was deleted", causal, func(s *stage) {
		release := s.strand(s.counting("open", 1, 12*time.Second))
		s.stranded(s.counting("hit", 20, 0))
		s.do(s.d, s.counting("shut", 0, 0))
		s.pass(500 * ms)
		release()
		s.pass(5 * time.Second)
		s.mustPeek(s.owner, "20")
		s.pass(7 * time.Second)
		s.mustPeek(s.owner, "")
	}, []string{"late add makes a counter permanent"}},

	story{"an add comes after a put of text", causal, func(s *stage) {
		release := s.strand()
		s.stranded(s.counting("hit", 20, 0))
		s.do(s.d, s.counting("jot", 0, 0))
		s.pass(500 * ms)
		release()
		s.pass(5 * time.Second)
		s.mustPeek(s.owner, "a lantern")
	}, []string{"add garbles a concurrent put"}},
)
