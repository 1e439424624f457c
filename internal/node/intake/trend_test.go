package intake

import (
	"testing"
	"time"
)

// Callers arrive a little faster than they are served, and then two calls hold the node up.
func TestOneSlowIntervalIsNoOverload(t *testing.T) {
	c := new(clock)
	q, calls := New(c, "n", 1<<30), 0
	run := work(func() {
		if calls++; calls == 450 || calls == 451 {
			c.now += interval
		}
		c.now += time.Millisecond
	})
	for next := time.Duration(0); c.now < time.Second; c.now += time.Microsecond {
		for ; next <= c.now; next += 700 * time.Microsecond {
			q.Add(&Job{Work: run, Source: Peer, Arrived: next, Deadline: time.Hour})
		}
		q.Serve()
		if q.EndTurn(); q.Overloaded() {
			t.Fatalf("overloaded at %v, with %d calls of 1 ms waiting", c.now, q.waiting)
		}
	}
}
