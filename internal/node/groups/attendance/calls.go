package attendance

import (
	"fmt"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/core"
	"tagalong/internal/node/route"
	"tagalong/internal/node/turn"
)

const (
	// callsAtOnce of one group's joins and leaves share their commits.
	callsAtOnce = 128
	// One that fails waits for this long, or for up to 64 times as long if the function keeps failing it.
	firstBackoff = time.Second / 2
)

// methodFor gives the method that is due for a player, if one is.
func (k *Keeper) methodFor(a *attendee, rules function.Attendance) string {
	switch silence := k.listened - a.heardAt; {
	case a.seated && silence >= rules.Patience():
		return function.LeftMethod
	case !a.seated && silence < rollLasts:
		return function.JoinedMethod
	}
	return ""
}

func (reg *register) enqueue(a *attendee) { a.queued, reg.due = true, append(reg.due, a) }

// callNext sends joins and leaves as calls to this node, so that they wait, and share its time, as messages do.
func (k *Keeper) callNext(g *group, reg *register) {
	for g.register == reg && reg.calling < callsAtOnce && len(reg.due) > 0 {
		a, version := turn.Shift(&reg.due), k.VersionOf(g.name)
		reg.calling++
		c := route.Call{Group: g.name, Op: route.Seat, Caller: call.Caller{Kind: call.Player, ID: a.player}, Onlooker: true}
		k.calls.Send(&c, route.Options{}, func(answer *route.Answer) {
			reg.calling--
			if a.queued = false; answer.Err != nil {
				k.noteFailure(g, a, version, answer.Err)
			}
			k.callNext(g, reg)
		})
	}
}

func (k *Keeper) noteFailure(g *group, a *attendee, version uint64, err *call.Error) {
	if a.retryAt, a.failedUnder = k.listened+firstBackoff, version; err.Code != call.FunctionError {
		return
	}
	wait, method := firstBackoff<<a.failures, function.JoinedMethod
	if a.failures, a.retryAt = min(a.failures+1, 6), k.listened+wait; a.seated {
		method = function.LeftMethod
	}
	if k.FunctionLog != nil {
		k.FunctionLog(g.name.Public(), method, fmt.Sprintf("it failed for player %q, and is tried again in %v: %s", a.player, wait, err.Detail))
	}
}

// find gives a player's place in the register of a group's present term, or nil.
func (k *Keeper) find(r *core.Replica, player string) *attendee {
	if g := k.groups[r.Group]; g != nil && g.register != nil && g.register.term == termOf(r) {
		return g.register.attendees[player]
	}
	return nil
}

// Due gives the method that a group's owner should now run for a player, or "". It is asked whenever such a call starts, or starts again.
func (k *Keeper) Due(r *core.Replica, player string) string {
	a := k.find(r, player)
	if rules, known := k.rules(r); a != nil && known && rules.Declared() {
		return k.methodFor(a, rules)
	}
	return ""
}

// Seated hears that a write is giving a player a seat, or taking it away.
func (k *Keeper) Seated(r *core.Replica, player string, seated bool) {
	if a := k.find(r, player); a != nil {
		a.seated, a.missed, a.failures, a.retryAt = seated, false, 0, 0
	} else { // the register was begun again during the run
		k.group(r.Group).register = nil
	}
}
