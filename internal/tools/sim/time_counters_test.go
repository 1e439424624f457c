package sim

import (
	"cmp"
	"fmt"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/wire"
)

func points(c *invocation) object { return object{"count": c.count("points")} }

func addPoints(c *invocation) object {
	const key = "points"
	if c.arg.Lat == 0 {
		return object{"count": c.add(key, c.arg.N)}
	}
	old, _ := c.State.Entry(key)
	c.emit(function.Effect{Op: function.AddFor, Key: key, N: c.arg.N, At: cmp.Or(old.Expires, c.endOf(c.arg.Lat))})
	return object{"count": c.count(key) + c.arg.N}
}

// score is AddFor or, with no lifetime, Add.
func (s *stage) score(at *machine, sign call.Group, n int, lifetime time.Duration, want int) {
	add := invoking(sign, "score", fmt.Sprintf(`{"n":%d,"lat":%d}`, n, lifetime.Milliseconds()), "")
	add.Sent = untold
	s.expect(at.Name, add, fmt.Sprintf(`{"count":%d}`, want))
}

func (s *stage) healsWithPoints(sign call.Group, want int) {
	s.heal()
	s.pass(6 * time.Second)
	for _, m := range []*machine{s.owner, s.c} {
		s.expect(m.Name, invoking(sign, "points", "{}", ""), fmt.Sprintf(`{"count":%d}`, want))
	}
	setClocks(s.machines, 0)
}

// reward sets a key, which has a lifetime only if there are points.
func reward(c *invocation) object {
	put := function.Effect{Op: function.Put, Key: c.arg.Key, Value: []byte("x")}
	if c.count("points") > 0 {
		put.At = c.endOf(c.arg.Lat)
	}
	c.emit(put)
	return object{}
}

// freezeAfterResend has a write run on both sides of a cut, so that the owner will run the site's next ones again.
func (s *stage) freezeAfterResend() call.Group {
	sign := s.signAt(s.c)
	s.isolate(s.c)
	s.pass(3 * time.Second)
	resent := invoking(sign, "reward", `{"key":"second"}`, s.timedID(0))
	s.expect(s.c.Name, resent, "{}")
	s.expect(s.owner.Name, resent, "{}")
	s.freezeTogether([]*machine{s.c})
	return sign
}

// healProbesFirst gives cut-off nodes the time before they can push a write, or take a group over.
func (s *stage) healProbesFirst(inside []*machine) {
	var others []wire.Kind
	for kind := wire.Call; kind < 64; kind++ {
		others = append(others, kind)
	}
	s.heal()
	for _, m := range inside {
		s.drop(m, anyone, others...)
	}
	s.pass(3 * time.Second)
}
