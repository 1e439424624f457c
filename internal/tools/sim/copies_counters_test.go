package sim

import (
	"encoding/json"
	"fmt"
	"maps"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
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
