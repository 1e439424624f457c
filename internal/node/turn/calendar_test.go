package turn

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

type appointment struct {
	Booking[*appointment]
	due    time.Duration // or zero
	visits int
}

func TestACalendarVisitsEachThingByItsTimeAndSeldomBefore(t *testing.T) {
	var c Calendar[*appointment]
	d, random, things := newDesk(), rand.New(rand.NewPCG(1, 2)), make([]appointment, 300)
	books := 0
	for range 5000 {
		switch a := &things[random.IntN(len(things))]; random.IntN(8) {
		case 0:
			a.due = 0
			a.Leave()
		default:
			at := d.now + time.Duration(random.Int64N(int64(2*calendarTicks*Tick)))
			a.due, books = Sooner(a.due, at), books+1
			c.Book(&a.Booking, a, at)
		}
		if d.now += time.Duration(random.Int64N(int64(2 * Tick))); random.IntN(500) == 0 {
			d.now += time.Minute
		}
		d.Arrive()
		c.Tick(d.Agenda, func(a *appointment) {
			if a.visits++; a.due == 0 {
				t.Fatal("a thing that has left is visited")
			} else if a.due > d.now {
				c.Book(&a.Booking, a, a.due)
			} else {
				a.due = 0
			}
		})
		for d.turn(0) {
		}
		booked := 0
		for i := range things {
			if a := &things[i]; a.due != 0 && a.due <= d.now {
				t.Fatalf("a thing is overdue by %v", d.now-a.due)
			} else if a.due != 0 {
				booked++
			}
		}
		if listed := len(slices.Collect(c.All())); listed != booked {
			t.Fatalf("%d things are booked, and %d listed", booked, listed)
		}
	}
	visits := 0
	for i := range things {
		visits += things[i].visits
	}
	if visits > 3*books {
		t.Errorf("%d bookings took %d visits", books, visits)
	}
}

func TestACrowdThatIsAlwaysDueIsOneChore(t *testing.T) {
	var c Calendar[*appointment]
	d, things := newDesk(), make([]appointment, 10_000)
	for i := range things {
		c.Book(&things[i].Booking, &things[i], 0)
	}
	for range 1000 {
		visits := 0
		c.Tick(d.Agenda, func(a *appointment) {
			visits, a.visits, d.now = visits+1, a.visits+1, d.now+10*time.Microsecond
			c.Book(&a.Booking, a, 0)
		})
		if visits > visitsAtOnce || d.chores.accounts[0].queue.Len() != 1 {
			t.Fatalf("a tick has made %d visits, and left %d chores", visits, d.chores.accounts[0].queue.Len())
		}
		d.turn(Tick)
	}
	if first, last := things[0].visits, things[len(things)-1].visits; last == 0 || first > last+1 {
		t.Errorf("the first has had %d visits, and the last %d", first, last)
	}
}
