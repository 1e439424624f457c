package sim

import (
	"maps"
	"time"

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
