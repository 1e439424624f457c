package guesttest

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tagalong/guest"
)

// The methods of a function's Attendance, and its usual grace.
const (
	joinedMethod, leftMethod = "$attendance.joined", "$attendance.left"
	defaultGrace             = 10 * time.Second
)

// An attendee watches a group, or has joined it and has yet to leave.
type attendee struct {
	watches int
	joined  bool
	next    *chore // the join or the leave that is to come, or nil
}

type attendeeKey struct{ group, player string }

// Attend has a player watch the read by which FUNCTION/GROUP keeps attendance, with this argument. It fails if that read does.
// She joins at once, unless she has already. Once all her watches have been stopped, she leaves when Advance has passed the grace.
func (w *World) Attend(player, group, argument string) (stop func(), err error) {
	d, err := w.deploymentOf(group)
	if err != nil {
		return nil, err
	}
	if d.Attendance.Watch == "" {
		return nil, fmt.Errorf("%w: the function of %q declares no attendance", ErrNotFound, group)
	}
	if _, err := w.CallAs(player, group, d.Attendance.Watch, argument); err != nil {
		return nil, err
	}
	key := attendeeKey{group, player}
	a := cmp.Or(w.attendees[key], &attendee{})
	w.attendees[key] = a
	a.watches++
	w.plan(key)
	w.Advance(0)
	stopped := false
	return func() {
		if !stopped {
			stopped = true
			a.watches--
			w.plan(key)
		}
	}, nil
}

// plan follows a change of a player's watches, or of her function.
func (w *World) plan(key attendeeKey) {
	a := w.attendees[key]
	d, err := w.deploymentOf(key.group)
	if a == nil || err != nil {
		delete(w.attendees, key)
		return
	}
	next := &chore{request: request{group: key.group, caller: guest.Caller{Kind: guest.Player, ID: key.player}}, at: w.now.UnixMilli()}
	switch {
	case d.Attendance.Watch == "":
		a.joined, a.next = false, nil
	case a.joined == (a.watches > 0):
		a.next = nil
	case a.next != nil:
	case a.joined:
		next.method, next.at = leftMethod, next.at+cmp.Or(d.Attendance.Grace, defaultGrace).Milliseconds()
		a.next = next
	default:
		next.method, a.next = joinedMethod, next
	}
}

func (w *World) planAll() {
	for _, key := range slices.Collect(maps.Keys(w.attendees)) {
		w.plan(key)
	}
}

func isAttendance(method string) bool { return strings.HasPrefix(method, "$attendance.") }

// seat runs a join or a leave.
func (w *World) seat(c *chore) {
	err := w.migrate(c.group)
	if err == nil {
		d, _ := w.deploymentOf(c.group) // or it would not be planned
		_, err = w.transact(d, c.request)
	}
	if a := w.attendees[attendeeKey{c.group, c.caller.ID}]; w.succeeded(c, err) {
		a.joined, a.next = !a.joined, nil
	}
}
