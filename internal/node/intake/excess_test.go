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
