package turn

import (
	"iter"
	"time"
)

const (
	calendarTicks = 128 // whatever is due later gets an early visit
	visitsAtOnce  = 32  // most find little to do
)

// A Calendar visits things when they are due, so that those which only wait cost a tick nothing.
// The visits are one chore. So a crowd that falls due together keeps no call waiting, and a slow node has no more to do than a quick one.
type Calendar[T any] struct {
	ticks     [calendarTicks]List[T]
	last      time.Duration // the number of the last tick
	next, due List[T]       // at the next tick, and now
	visiting  bool
}

// A Booking is a thing's place in a Calendar, until its visit begins.
type Booking[T any] struct {
	Link[T]
	at time.Duration
}

// Book has a thing visited by the first tick at or after a time. The visit may come sooner, and must book the next one.
func (c *Calendar[T]) Book(b *Booking[T], thing T, at time.Duration) {
	tick := min(at/Tick, c.last+calendarTicks)
	if b.Listed() && (tick >= b.at || b.at <= c.last) {
		return
	}
	if b.at = tick; tick <= c.last {
		c.next.Add(&b.Link, thing)
	} else {
		c.ticks[tick%calendarTicks].Add(&b.Link, thing)
	}
}

// Tick makes the first few visits that are due, and leaves the rest to a chore.
func (c *Calendar[T]) Tick(a *Agenda, visit func(T)) {
	c.due.take(&c.next)
	now := a.Now() / Tick
	for tick := c.last + 1; tick <= min(now, c.last+calendarTicks); tick++ {
		c.due.take(&c.ticks[tick%calendarTicks])
	}
	if c.last = now; !c.visiting && c.visitSome(a, visit) {
		a.AddChore("", func() bool { return c.visitSome(a, visit) })
	}
}

func (c *Calendar[T]) visitSome(a *Agenda, visit func(T)) (more bool) {
	for i := 0; i < visitsAtOnce && !c.due.Empty(); i++ {
		first := c.due.ends.after
		thing := first.item
		first.Leave()
		a.NoteVisit()
		visit(thing)
	}
	c.visiting = !c.due.Empty()
	return c.visiting
}

// NoteVisit counts a look at one of many things that wait.
func (a *Agenda) NoteVisit() {
	if a.Visited != nil {
		a.Visited()
	}
}

// All gives the things that are booked.
func (c *Calendar[T]) All() iter.Seq[T] {
	return func(yield func(T) bool) {
		lists := []*List[T]{&c.due, &c.next}
		for i := range c.ticks {
			lists = append(lists, &c.ticks[i])
		}
		for _, list := range lists {
			for thing := range list.All() {
				if !yield(thing) {
					return
				}
			}
		}
	}
}
