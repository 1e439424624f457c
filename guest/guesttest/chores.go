package guesttest

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"
)

// The platform's waits after a failure, in milliseconds.
const (
	firstBackoff, longestBackoff = 125, 5 * 60_000
	holdFor                      = 30_000 // a failed message holds up those behind it
)

// chore is a message or a timer: a call that no client waits for, and that is kept until it succeeds.
type chore struct {
	request
	at, period int64 // when it was sent, or is due
	failures   int
	retryAt    int64
	ifGone     string
	http       *httpRequest // if the message is one
}

func (c *chore) due() int64 {
	if c.http != nil && c.http.deadline != 0 {
		return max(c.at, min(c.retryAt, c.http.deadline))
	}
	return max(c.at, c.retryAt)
}

// chores lists the messages, and then the timers, in an order that is the same in every run.
func (w *World) chores() []*chore { return slices.Concat(w.messages, w.timers()) }

// timers includes the joins and leaves that are to come.
func (w *World) timers() (timers []*chore) {
	for _, g := range w.groups {
		timers = slices.AppendSeq(timers, maps.Values(g.timers))
	}
	for _, a := range w.attendees {
		if a.next != nil {
			timers = append(timers, a.next)
		}
	}
	slices.SortFunc(timers, func(a, b *chore) int {
		return cmp.Or(cmp.Compare(a.due(), b.due()), cmp.Compare(a.group, b.group), cmp.Compare(a.caller.ID, b.caller.ID), cmp.Compare(a.method, b.method))
	})
	return timers
}

// Failed counts the messages, timers, joins and leaves that have failed, and wait to be tried again.
func (w *World) Failed() int {
	return len(slices.DeleteFunc(w.chores(), func(c *chore) bool { return c.failures == 0 }))
}

func (w *World) attempt(c *chore) (succeeded bool) {
	return w.succeeded(c, w.perform(c))
}

// succeeded notes a failure, if there is one.
func (w *World) succeeded(c *chore, err error) bool {
	if err != nil {
		w.logf("%s %s, for %s, failed: %v", c.group, c.method, c.caller.ID, err)
		c.retryAt = w.now.UnixMilli() + min(int64(firstBackoff)<<min(c.failures, 16), longestBackoff)
		c.failures++
	}
	return err == nil
}

func (w *World) retry(function string) {
	for _, c := range w.chores() {
		if strings.HasPrefix(c.group, function+"/") {
			c.retryAt = 0
		}
	}
	w.Advance(0)
}

func (w *World) settle() {
	for !w.Hold && w.Deliver() {
	}
}

// Deliver tries to deliver one message, and reports whether any was ready. Messages between
// the same two groups keep their order; otherwise the order is random, and the same in every run.
func (w *World) Deliver() bool {
	var ready []*chore
	now, blocked := w.now.UnixMilli(), map[[2]string]bool{}
	for _, m := range w.messages {
		pair := [2]string{m.caller.ID, m.group}
		if m.http != nil && !m.http.InOrder {
			pair[1] = m.http.key
		}
		if !blocked[pair] && !w.feedIsFull(m.group) && !w.feedIsFull(m.caller.ID) {
			if m.due() <= now {
				ready = append(ready, m)
			}
			blocked[pair] = m.due() <= now || now < m.at+holdFor
		}
	}
	if len(ready) == 0 {
		return false
	}
	if drawn := ready[w.random.IntN(len(ready))]; w.attempt(drawn) {
		w.messages = slices.DeleteFunc(w.messages, func(m *chore) bool { return m == drawn })
	}
	return true
}

// Advance moves the clock on. Timers fire, and failed messages are tried again, each at its own time.
func (w *World) Advance(by time.Duration) {
	for end := w.now.Add(by); ; {
		w.settle()
		now, next := w.now.UnixMilli(), end.UnixMilli()
		if timers := slices.DeleteFunc(w.timers(), func(t *chore) bool { return w.feedIsFull(t.group) }); len(timers) > 0 && timers[0].due() <= now {
			w.fire(timers[0])
			continue
		}
		if next = min(next, w.endGroups()); now >= next {
			w.now = end
			return
		}
		for _, c := range w.chores() {
			for _, at := range []int64{c.due(), c.at + holdFor} {
				if at > now {
					next = min(next, at)
				}
			}
		}
		w.now = time.UnixMilli(next)
	}
}

// fire sets the timer's next tick before its call, which may replace or cancel it. So may a migration, which comes first.
func (w *World) fire(t *chore) {
	if isAttendance(t.method) {
		w.seat(t)
		return
	}
	name := t.caller.ID
	if !w.succeeded(t, w.migrate(t.group)) || w.groups[t.group].timers[name] != t {
		return
	}
	if delete(w.groups[t.group].timers, name); t.period > 0 {
		t.skippedTicks = (w.now.UnixMilli() - t.at) / t.period
		w.groups[t.group].timers[name] = &chore{request: t.request, at: t.at + (t.skippedTicks+1)*t.period, period: t.period}
	}
	if !w.attempt(t) {
		w.groups[t.group].timers[name] = t
	}
}
