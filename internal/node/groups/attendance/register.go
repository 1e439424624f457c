package attendance

import (
	"slices"
	"time"

	"tagalong/internal/function"
	"tagalong/internal/node/core"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

const seatsPerWrite = 1024

// A register is what an owner has heard of a group's players. It is only in memory, and holds for one term: an import begins another.
type register struct {
	term      term
	attendees map[string]*attendee
	inOrder   []*attendee
	due       []*attendee // in the order in which their calls leave
	calling   int
}

type term struct {
	ballot state.Ballot
	epoch  uint64
}

func termOf(r *core.Replica) term { return term{r.Header.Position.Ballot, r.Header.Epoch} }

// An attendee has a seat, or has been heard of lately. Its times are by the Keeper's listened.
type attendee struct {
	player  string
	heardAt time.Duration
	seated  bool // in the owner's newest state
	missed  bool // by her seat there
	unheard bool // no roll has named her for a while, or since her seat said so
	queued  bool // among the due, or being called for

	failures    uint8
	retryAt     time.Duration
	failedUnder uint64 // a version of the function
}

// rules gives what a group's function declares. They aren't known while the group or the function is being replaced.
func (k *Keeper) rules(r *core.Replica) (_ function.Attendance, known bool) {
	name := r.Group.Public().Function
	d := k.Catalog.Current(name)
	if d == nil || d.Version < r.Header.FunctionVersion || r.Header.Importing || r.Header.Deleted || k.Catalog.ClosureOf(name) != nil {
		return function.Attendance{}, false
	}
	return d.Manifest.Attendance, true
}

// open gives a group's register. A new one counts the absences that the seats have noted, but first leaves time for rolls to come.
func (k *Keeper) open(g *group, r *core.Replica) *register {
	if g.register != nil && g.register.term == termOf(r) {
		return g.register
	}
	rules, _ := k.rules(r)
	g.register = &register{term: termOf(r), attendees: map[string]*attendee{}}
	for _, seat := range state.Seats(r.Keys()) {
		a := g.register.add(seat.Player, mutant.Zero("a new owner has heard of nobody", k.listened))
		a.seated, a.missed, a.unheard = true, seat.MissedSince != 0, seat.MissedSince != 0
		if a.missed && k.Time.Known() && !mutant.On("a takeover begins every grace again") {
			a.heardAt -= min(max(k.Time.Now().Sub(time.UnixMilli(seat.MissedSince)), 0), rules.Patience()-rollLasts)
		}
	}
	return g.register
}

func (reg *register) add(player string, heardAt time.Duration) *attendee {
	a := &attendee{player: player, heardAt: heardAt}
	reg.attendees[player], reg.inOrder = a, append(reg.inOrder, a)
	return a
}

// Hear takes a roll at its group's owner.
func (k *Keeper) Hear(r *core.Replica, c *route.Call, roll *Roll) {
	rules, known := k.rules(r)
	if !known || !rules.Declared() || len(roll.Players) == 0 {
		return
	}
	g := k.group(r.Group)
	reg, stale := k.open(g, r), k.isStale(c) && !mutant.On("a stale roll brings its players back")
	for _, player := range roll.Players {
		if a := reg.attendees[player]; a != nil {
			a.heardAt, a.unheard = k.listened, false
		} else if !stale {
			reg.enqueue(reg.add(player, k.listened))
		}
	}
	k.callNext(g, reg)
}

// review finds the players who are due to join or leave, and forgets those who have gone.
func (k *Keeper) review(g *group, r *core.Replica) {
	rules, known := k.rules(r)
	if !r.Sound() { // it is being checked
		return
	}
	if !r.QuorumInReach() && !mutant.On("players are missed while their group can't be watched") {
		g.register = nil
		return
	}
	if !known || !rules.Declared() {
		if g.register = nil; known && r.Header.Attended && k.Catalog.Shown() <= k.Links.CatalogVersion() {
			k.owner.Change(r, clearSeats)
		}
		return
	}
	reg := k.open(g, r)
	reg.inOrder = slices.DeleteFunc(reg.inOrder, func(a *attendee) bool {
		due := k.methodFor(a, rules) != ""
		if due && !a.queued && (k.listened >= a.retryAt || a.failedUnder != k.VersionOf(g.name)) {
			reg.enqueue(a)
		}
		gone := !due && !a.seated && !a.queued
		if gone {
			delete(reg.attendees, a.player)
		}
		return gone
	})
	k.noteAbsences(r, reg)
	if k.callNext(g, reg); len(reg.inOrder) == 0 {
		g.register = nil
	}
}

// noteAbsences writes down who has begun to leave, and who is back, so that a takeover doesn't begin a grace again. The group's version stays.
func (k *Keeper) noteAbsences(r *core.Replica, reg *register) {
	var changed []*attendee
	for _, a := range reg.inOrder {
		a.unheard = a.unheard || k.listened-a.heardAt >= rollLasts
		if a.seated && a.missed != a.unheard && !a.queued && len(changed) < seatsPerWrite {
			changed = append(changed, a)
		}
	}
	if len(changed) == 0 || !k.Time.Known() || r.Congested() {
		return
	}
	k.owner.Change(r, func(d *state.Draft) {
		for _, a := range changed {
			seat := state.Seat{Player: a.player}
			if a.missed = a.unheard; a.missed {
				seat.MissedSince = k.Time.Now().Add(a.heardAt - k.listened).UnixMilli()
			}
			d.NoteSeat(seat)
		}
	})
}

// clearSeats is for a function that no longer keeps attendance.
func clearSeats(d *state.Draft) {
	seats := state.Seats(d)
	for _, seat := range seats[:min(len(seats), seatsPerWrite)] {
		d.SetSeated(seat.Player, false)
	}
}
