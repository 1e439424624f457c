package errands_test

import (
	"strconv"
	"testing"
	"time"

	"tagalong/internal/node/groups/errands"
	"tagalong/internal/node/lanetest"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
)

// office has one line, whose errands end at once.
type office struct {
	*lanetest.Node
	*errands.Line
	queue         *errands.Queue
	late, blocked bool
	tries         int
}

func newOffice(t *testing.T, groups int) *office {
	o := &office{Node: lanetest.New(t)}
	o.queue = errands.New(o.View.Agenda, func() bool { return false })
	o.Line = o.queue.Open(&errands.Line{PerSecond: 1600, AtOnce: 8, Do: func(_ state.Group, _ int, end func(bool)) {
		o.tries++
		end(!o.blocked)
	}})
	o.addEach(groups)
	return o
}

func (o *office) addEach(groups int) {
	for i := range groups {
		o.Add(state.Group("f/"+strconv.Itoa(i)), 0)
	}
}

// triesIn lets time pass.
func (o *office) triesIn(span time.Duration) int {
	before := o.tries
	for range span / turn.Tick {
		o.Pass(turn.Tick)
		for o.queue.Tick(o.late); o.View.DoChores(); {
			o.View.EndSlice()
		}
	}
	return o.tries - before
}

func TestRepeatsMerge(t *testing.T) {
	o := newOffice(t, 10)
	o.addEach(10)
	if tries := o.triesIn(time.Second); tries != 10 || o.Len() != 0 {
		t.Errorf("%d tries, and %d errands are left", tries, o.Len())
	}
}

func TestStuckErrandsCostNoMoreForBeingManyAndAllFollowAScout(t *testing.T) {
	o := newOffice(t, 1000)
	o.blocked = true
	o.triesIn(time.Minute)
	o.addEach(1000)
	if tries := o.triesIn(time.Minute); tries == 0 || tries > 6 {
		t.Errorf("%d tries in the second minute", tries)
	}
	o.blocked = false
	if o.triesIn(70 * time.Second); o.Len() > 0 {
		t.Errorf("%d errands are left", o.Len())
	}
}

func TestOnlyTheEndOfWhatStoodInItsWayHurriesAnErrand(t *testing.T) {
	o := newOffice(t, 100)
	began := o.View.Now()
	o.blocked = true
	o.triesIn(time.Minute)
	if o.queue.Hurry(o.View.Now() - 5*time.Second); o.triesIn(time.Second) > 1 {
		t.Error("a later outage has them tried again")
	}
	o.blocked = false
	if o.queue.Hurry(began); o.triesIn(time.Second) != 100 {
		t.Errorf("%d errands are left", o.Len())
	}
}

func TestThePaceFollowsLatenessButKeepsThePromise(t *testing.T) {
	o := newOffice(t, 40_000)
	usual := o.triesIn(time.Second)
	o.triesIn(3 * time.Second)
	risen := o.triesIn(time.Second)
	o.late = true
	o.triesIn(2 * time.Second)
	if fallen := o.triesIn(time.Second); risen < 2*usual || fallen > usual/2 {
		t.Errorf("%d a second at first, then %d, and %d once turns are late", usual, risen, fallen)
	}
	if o.triesIn(8 * time.Minute); o.Len() > 0 {
		t.Errorf("%d errands are left", o.Len())
	}
}
