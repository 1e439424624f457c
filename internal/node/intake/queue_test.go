package intake

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"tagalong/internal/call"
)

type clock struct{ now time.Duration }

func (c *clock) Now() time.Duration { return c.now }
func (c *clock) Time() time.Time    { return time.Unix(0, int64(c.now)) }
func (*clock) Settle()              {}

type work func()

func (w work) Start()           { w() }
func (work) Refuse(*call.Error) { panic("refused") }

func TestTheModestPassTheGreedy(t *testing.T) {
	for name, greedy := range map[string]func(i int) Job{
		"function": func(i int) Job { return Job{Group: call.Group{Function: "dear", Name: strconv.Itoa(i)}} },
		"group":    func(int) Job { return Job{Group: call.Group{Function: "f", Name: "hot"}} },
		"player":   func(i int) Job { return Job{Group: call.Group{Function: "f", Name: strconv.Itoa(i)}, Player: "p"} },
	} {
		t.Run(name, func(t *testing.T) {
			c := new(clock)
			q := New(c, "n", 1)
			var order []string
			add := func(j Job, name string) {
				j.Source, j.Deadline = Client, time.Hour
				j.Work = work(func() { order, c.now = append(order, name), c.now+dearCall })
				q.Add(&j)
			}
			modest := Job{Group: call.Group{Function: "f", Name: "quiet"}, Player: "q"}
			q.ChargeLongRun(&modest)
			for i := range 10 {
				q.ChargeLongRun(new(greedy(i)))
				add(greedy(i), "greedy")
			}
			add(modest, "modest")
			for q.Serve(); q.EndTurn(); {
				q.Serve()
			}
			if len(order) != 11 || slices.Index(order, "modest") != 1 { // the first found the node idle
				t.Errorf("they started in the order %v", order)
			}
		})
	}
}

func TestABacklogRefusesOnlyOnceItHasGrown(t *testing.T) {
	for name, c := range map[string]struct {
		waiting []int
		refuses bool
	}{
		"growing":       {[]int{100, 300, 500, 700, 900}, true},
		"growing, few":  {[]int{100, 200, 300, 400, 500}, false},
		"a closed loop": {[]int{900, 900, 899, 900, 900}, false},
		"a burst":       {[]int{100, 3000, 2500, 2000, 1500}, false},
	} {
		var b Backlog
		now := time.Hour
		for _, waiting := range c.waiting {
			now += interval
			_ = b.Refusal(now, time.Duration(waiting)*time.Millisecond, "f")
			b.Note(now, waiting)
		}
		if err := b.Refusal(now, time.Second, "f"); (err != nil) != c.refuses || err != nil && err.RetryAfter <= 0 {
			t.Errorf("%s: the answer is %v", name, err)
		}
		if b.Refusal(now, interval/2, "f") != nil || b.Refusal(now+overloadLasts, time.Second, "f") != nil {
			t.Errorf("%s: a new call, or a much later one, was refused", name)
		}
	}
}

func TestMessagesGetMoreOfLongerTurns(t *testing.T) {
	inATurnOf := func(length time.Duration) (started int) {
		c := new(clock)
		q := New(c, "n", 1<<30)
		for range 1000 {
			q.Add(&Job{Source: OutboxMessage, Deadline: time.Hour, Work: work(func() { started, c.now = started+1, c.now+20*time.Microsecond })})
		}
		for range 5 {
			q.Add(&Job{Source: Client, Deadline: time.Hour, Work: work(func() {})})
			started = 0
			q.Serve()
			c.now += length
			q.EndTurn()
		}
		return started
	}
	if short, long := inATurnOf(100*time.Microsecond), inATurnOf(4*time.Millisecond); short != 5 || long < 25 || long > 50 {
		t.Errorf("%d messages start in a short turn, and %d in a long one", short, long)
	}
}
