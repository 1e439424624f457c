package intake

import (
	"testing"
	"time"
)

// The node is short of time for a moment, which starts the pace. Its calls stay late after that, as beside a slow peer.
func TestLatenessThatPacingCannotCureRefusesNothing(t *testing.T) {
	const every = time.Millisecond
	c := new(clock)
	q, paced := New(c, "n", 1<<30), false
	run := work(func() {
		cost := every / 5
		if c.now < 600*time.Millisecond {
			cost = every * 5 / 4
		}
		c.now += cost
		q.Answered(3 * inTime)
	})
	for next := time.Duration(0); c.now < 4*time.Second; c.now += every / 100 {
		for ; next <= c.now; next += every {
			q.Add(&Job{Work: run, Source: Client, Arrived: next, Deadline: time.Hour})
		}
		q.Serve()
		q.EndTurn()
		paced = paced || q.pace.on(c.now)
	}
	if !paced || q.waiting > 1 {
		t.Errorf("paced: %v; %d calls still wait", paced, q.waiting)
	}
}
