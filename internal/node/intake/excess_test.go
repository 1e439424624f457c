package intake

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
)

type expendable func()

func (e expendable) Start()           { e() }
func (expendable) Refuse(*call.Error) {}

// besiege offers twice the calls that a node could run if turns cost nothing. A call is answered so many turns after its start.
// It counts those that were in time, in each second from the fourth, which takes in two new proofs of the overload.
func besiege(turnCost time.Duration, turns int) []int {
	const seconds, cost = 15, 50 * time.Microsecond
	c, counts, next := new(clock), make([]int, seconds+1), time.Duration(0)
	q := New(c, "n", 1<<30)
	for answers := make([][]func(), turns); c.now < seconds*time.Second; answers = append(answers[1:], nil) {
		for ; next <= c.now; next += cost / 2 {
			j := &Job{Source: Client, Group: call.Group{Name: strconv.Itoa(int(next))}, Arrived: next, Deadline: time.Hour}
			j.Work = expendable(func() {
				started := c.now
				c.now += cost
				answers[turns-1] = append(answers[turns-1], func() {
					if q.Answered(c.now - started); c.now-j.Arrived <= inTime {
						counts[c.now/time.Second]++
					}
				})
			})
			q.Add(j)
		}
		q.Serve()
		q.EndTurn()
		c.now += turnCost
		for _, answer := range answers[0] {
			answer()
		}
	}
	return counts[3:seconds]
}

func TestCallsStayInTimeWhileAnOverloadIsProvedAgain(t *testing.T) {
	if counts := besiege(50*time.Microsecond, 7); slices.Min(counts) < slices.Max(counts)*9/10 {
		t.Errorf("calls in time, by second: %v", counts)
	}
}

// Short slices would start 4,000 calls a second.
func TestAnOverloadedNodeFillsItsTurnsWhileCallsHaveTimeToSpare(t *testing.T) {
	if counts := besiege(time.Millisecond, 4); slices.Min(counts) < 10_000 {
		t.Errorf("calls in time, by second: %v", counts)
	}
}

func TestQueuesOfOneNodeShareAnOverloadAndDoNotProlongIt(t *testing.T) {
	c := new(clock)
	behind, other := New(c, "n", 1), New(c, "n", 1)
	for waiting := 100; !behind.Overloaded(); waiting += 100 {
		c.now += interval
		behind.trend.note(c.now, waiting, true)
	}
	for until := c.now + proofLasts; c.now < until+time.Second; c.now += interval {
		Agree([]*Queue{other, behind})
		if want := c.now < until; other.Overloaded() != want || behind.Overloaded() != want {
			t.Fatalf("at %v they are overloaded: %v and %v", c.now, behind.Overloaded(), other.Overloaded())
		}
		other.trend.noteRefusal(c.now)
	}
}

func TestOnlyANodeThatStaysFarShortIsSwampedBeforeItsProof(t *testing.T) {
	for name, c := range map[string]struct {
		waiting           []int // while 1,000 start in each interval
		tolerated, wanted bool
	}{
		"far short":         {waiting: []int{300, 600, 900}, wanted: true},
		"just short":        {waiting: []int{200, 400, 600, 800, 1000}},
		"a stall":           {waiting: []int{2000, 4000, 3900, 4300}},
		"a neighbour's end": {waiting: []int{300, 600, 900}, tolerated: true},
	} {
		var tr trend
		if c.tolerated {
			tr.toleratedUntil = time.Hour
		}
		for _, waiting := range c.waiting {
			tr.started = 1000
			tr.note(tr.notedAt+interval, waiting, false)
		}
		if now := tr.notedAt; tr.swamped(now) != c.wanted || tr.overloaded(now) || tr.swamped(now+pressureLasts) {
			t.Errorf("%s: %+v", name, tr)
		}
	}
}

func TestALineThatRefusalsHaveEmptiedStillStands(t *testing.T) {
	now := time.Hour
	l := line{shedAt: now}
	for _, wanted := range []bool{true, false} {
		l.push(&Job{Arrived: now}, now)
		if l.stands(now+2*shedAfter) != wanted {
			t.Errorf("%v after a refusal it stands: %v", now-time.Hour, !wanted)
		}
		l.jobs.PopFront()
		now += 2 * interval
	}
}

// A client's write waits for its earlier ones to the group, so to start the newest first would leave no caller in time.
func TestAStrainedNodeKeepsEachCallersOrderAndServesTheOthersFirst(t *testing.T) {
	c := &clock{now: time.Hour}
	q := New(c, "n", 1<<30)
	q.trend.outrunUntil, q.trend.pressedUntil = 2*time.Hour, 2*time.Hour
	var order []string
	for _, name := range []string{"x1", "a1", "a2", "b1", "a3"} { // the first finds the node idle
		q.Add(&Job{Source: Client, Group: call.Group{Name: "shared"}, Player: name[:1], Arrived: c.now, Deadline: 2 * time.Hour,
			Work: work(func() { order, c.now = append(order, name), c.now+dearCall })})
	}
	for q.Serve(); q.EndTurn(); {
		q.Serve()
	}
	if want := []string{"x1", "b1", "a1", "a2", "a3"}; !slices.Equal(order, want) || len(q.byCaller) > 0 {
		t.Errorf("they started in the order %v, and %d callers are still counted", order, len(q.byCaller))
	}
}
