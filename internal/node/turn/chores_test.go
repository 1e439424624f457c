package turn

import (
	"math/rand/v2"
	"testing"
	"time"

	"tagalong/internal/env"
)

// desk is an agenda whose clock moves only by the work that a test says it does.
type desk struct {
	*Agenda
	env.Disk
	now  time.Duration
	done map[string]int
}

func newDesk() *desk {
	d := &desk{now: time.Second, done: map[string]int{}}
	d.Agenda = New(env.Env{Clock: deskClock{d}, Disk: d, Rand: rand.New(rand.NewPCG(1, 1))}).NewAgenda()
	return d
}

func (*desk) Scan(_, _ []byte, _ func(_, _ []byte) bool) {}

type deskClock struct{ desk *desk }

func (c deskClock) Now() time.Duration { return c.desk.now }
func (deskClock) Wall() time.Time      { return time.Time{} }

func (d *desk) add(function, name string, items int, each time.Duration) {
	d.AddChore(function, Each(make([]int, items), func(int) {
		d.now += each
		d.done[name]++
	}))
}

func (d *desk) turn(otherWork time.Duration) (left bool) {
	d.now += otherWork
	for d.DoChores() {
	}
	return d.EndSlice()
}

func TestATurnDoesASliceOfItsChores(t *testing.T) {
	for _, c := range []struct {
		each, otherWork time.Duration
		want            int
	}{
		{0, 0, 50},
		{100 * time.Microsecond, 0, 5},
		{time.Second, 0, 1},
		{100 * time.Microsecond, 2 * time.Millisecond, 10},
		{100 * time.Microsecond, time.Second, 20},
	} {
		d, most := newDesk(), 0
		d.add("f", "crowd", 1000, c.each)
		for left := true; left; {
			before := d.done["crowd"]
			left = d.turn(c.otherWork)
			most = max(most, d.done["crowd"]-before)
		}
		if most != c.want || d.done["crowd"] != 1000 {
			t.Errorf("%+v: %d items were done, and up to %d in a turn", c, d.done["crowd"], most)
		}
	}
}

func TestFunctionsShareTheSlicesByTimeAndTheirChoresByItems(t *testing.T) {
	d := newDesk()
	for range 9 {
		d.add("dear", "many", 1000, 200*time.Microsecond)
	}
	for range 100 { // which a newcomer has no claim on
		d.turn(0)
	}
	clear(d.done)
	d.add("dear", "one", 1000, 200*time.Microsecond)
	d.add("cheap", "cheap", 1000, 20*time.Microsecond)
	for d.done["cheap"] < 1000 {
		d.turn(0)
	}
	if many, one := d.done["many"], d.done["one"]; many < 88 || many > 94 || one < 9 || one > 11 {
		t.Errorf("beside 1,000 cheap items, nine dear chores did %d and a tenth did %d", many, one)
	}
}
