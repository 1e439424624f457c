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

// Calls end late while none starts, as when a stalled peer answers at last.
func TestThePaceIsNeverNothing(t *testing.T) {
	c, p, overloaded := new(clock), new(pace), &trend{overloadedUntil: time.Hour, pressedUntil: time.Hour}
	for _, sample := range []struct {
		started int
		took    time.Duration
	}{{100, 0}, {0, 3 * inTime}} {
		for range sample.started {
			p.start()
		}
		for range 50 {
			p.end(sample.took)
		}
		c.now += interval
		p.adjust(c, overloaded)
	}
	if later := c.now + interval; !p.on(later) || !p.allows(later) {
		t.Errorf("the pace is %.0f calls a second, until %v", p.rate, p.until)
	}
}

// A starved host leaves a node half as fast as its calls for a moment, which is an overload. It then has a third to spare, but many calls stay late.
func TestLatenessKeepsNoOverloadGoing(t *testing.T) {
	const every, from, until = time.Millisecond / 2, time.Second, 1600 * time.Millisecond
	for lateOfTen := range 10 {
		c, answered := new(clock), 0
		q := New(c, "n", 1<<30)
		run := expendable(func() {
			cost, took := every*2/3, time.Duration(0)
			if c.now > from && (c.now < until || answered%10 < lateOfTen) {
				took = 3 * inTime
			}
			if c.now > from && c.now < until {
				cost = 2 * every
			}
			c.now, answered = c.now+cost, answered+1
			q.Answered(took)
		})
		made := 0
		for ; c.now < 10*time.Second; c.now += every / 100 {
			for ; time.Duration(made)*every <= c.now; made++ {
				q.Add(&Job{Work: run, Source: Client, Arrived: time.Duration(made) * every, Deadline: time.Hour})
			}
			q.Serve()
			q.EndTurn()
		}
		if refused := made - answered; refused > int(time.Second/every) {
			t.Errorf("with %d calls of ten late, %d were refused", lateOfTen, refused)
		}
	}
}

// A host is slow to wake the lane, which so has a turn only every 2 ms, and for half a second it is starved too. Calls are late throughout.
// Full turns would take four times the load, and short ones two thirds of it.
func TestANodeWithIdleCoresRefusesNothingForSlowHandOvers(t *testing.T) {
	const every, cost, handOver = time.Millisecond / 2, 100 * time.Microsecond, 2 * time.Millisecond
	c, made, started := new(clock), 0, 0
	q := New(c, "n", 1<<30)
	starved := func() bool { return c.now > time.Second && c.now < 1500*time.Millisecond }
	run := expendable(func() {
		if c.now, started = c.now+cost, started+1; starved() {
			c.now += 8 * cost
		}
		q.Answered(3 * inTime)
	})
	for ; c.now < 20*time.Second; c.now += handOver {
		for ; time.Duration(made)*every <= c.now; made++ {
			q.Add(&Job{Work: run, Source: Client, Arrived: time.Duration(made) * every, Deadline: time.Hour})
		}
		q.AskForIdleCores(func() bool { return true })
		q.Serve()
		q.EndTurn()
	}
	if started != made {
		t.Errorf("%d of %d calls were started", started, made)
	}
}

// One busy group can fill its lane, while the other cores idle.
func TestANodeWithIdleCoresStillRefusesWhatItCannotRun(t *testing.T) {
	const cost = 100 * time.Microsecond
	c := new(clock)
	q, run := New(c, "n", 1<<30), expendable(func() { c.now += cost })
	for next := time.Duration(0); !q.Overloaded(); c.now += cost {
		if c.now > 2*bearable {
			t.Fatalf("%d calls wait, and none is refused", q.waiting)
		}
		for ; next <= c.now; next += cost / 2 {
			q.Add(&Job{Work: run, Source: Client, Arrived: next, Deadline: time.Hour})
		}
		q.AskForIdleCores(func() bool { return true })
		q.Serve()
		q.EndTurn()
	}
}
