package outbox

import (
	"time"

	"tagalong/internal/node/state"
)

// A group whose attempt finds no place, or has no outcome, waits in line for its receiver, and is called up when a place is free.
// So waiting costs no write: the group's stored wake only matters if this node stops.

// restAfterSilence is how long a line is left alone after an attempt has had no outcome.
const restAfterSilence = time.Second

// A want is for a place at a receiver, without its ticket.
type want struct {
	to    state.Group
	retry bool // of a request that has failed
}

type line struct {
	want
	groups    []state.Group
	restUntil time.Duration
}

type standing struct {
	want
	group state.Group
}

type lines struct {
	of     map[want]*line
	round  []*line                    // in the order in which ticks look at them
	joined map[standing]time.Duration // when
}

func (o *Outbox) join(w want, g *Group) *line {
	ls, group := &o.lines, g.Group
	l := ls.of[w]
	if l == nil {
		l = &line{want: w}
		ls.of[w], ls.round = l, append(ls.round, l)
	}
	if _, stands := ls.joined[standing{w, group}]; !stands {
		ls.joined[standing{w, group}], l.groups = o.Now(), append(l.groups, group)
	}
	if g.Header.Wake != 0 && !g.Header.Busy { // its wake has been put off, and would count it late
		o.Count(g)
	}
	return l
}

// Wait implements state.Lines.
func (o *Outbox) Wait(to state.Group) int64 {
	l := o.lines.of[want{to: to}]
	if l == nil || len(l.groups) == 0 {
		return 0
	}
	return (o.Now() - o.lines.joined[standing{l.want, l.groups[0]}]).Milliseconds()
}

// placeFor reports whether a group may begin an attempt. If not, it is now in line.
func (o *Outbox) placeFor(g *Group, w want) bool {
	if o.deliveries.roomAt(w, o.Now()) {
		return true
	}
	o.join(w, g)
	return false
}

// passOn gives the place of an attempt that has had its outcome to those who wait for one, first attempts first.
func (o *Outbox) passOn(to state.Group) {
	for _, retry := range []bool{false, true} {
		if l := o.lines.of[want{to, retry}]; l != nil {
			l.restUntil = 0
			o.callUp(l, maxLooks)
		}
	}
}

// callUp lets up to so many groups go on, while there is room, and gives how many did.
func (o *Outbox) callUp(l *line, most int) (called int) {
	for most = min(most, len(l.groups)); called < most && len(l.groups) > 0; called++ {
		if now := o.Now(); now < l.restUntil || !o.deliveries.roomFor(nil, now) || !o.deliveries.roomAt(l.want, now) {
			break
		}
		name := l.groups[0]
		l.groups = l.groups[1:]
		delete(o.lines.joined, standing{l.want, name})
		if r := o.Table.Get(name); r != nil && r.Owns() {
			o.Deliver(o.owner.Sending(r))
		}
	}
	return called
}

// tickLines sees to the lines that have rested, and to those whose places other receivers had taken.
func (o *Outbox) tickLines() {
	ls := &o.lines
	for left, looks := len(ls.round), maxLooks; left > 0 && looks > 0; left-- {
		l := ls.round[0]
		ls.round = ls.round[1:]
		if looks -= max(o.callUp(l, looks), 1); len(l.groups) > 0 {
			ls.round = append(ls.round, l)
		} else {
			delete(ls.of, l.want)
		}
	}
}
