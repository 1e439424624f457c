package groups

import (
	"slices"

	"tagalong/internal/node/route"
)

// smallTimerBytes is the largest argument that a timer may hold uncounted. The workers' queue limits how many do.
const smallTimerBytes = 16 << 10

// largeTimers bounds the arguments that timers hold at the workers and in their queue. No intake has admitted those.
// A timer that finds no room stays due, with its argument on the disk, and doesn't hold up its group.
type largeTimers struct {
	limit, bytes int
	byFunction   map[string]int
	waiting      []timerClaim // in order of arrival, one for a group
}

type timerClaim struct {
	group    *group
	function string
	bytes    int
}

// fits keeps the last quarter of the room for the functions that have none of it.
func (t *largeTimers) fits(c timerClaim) bool {
	return t.bytes < t.limit/4*3 || t.bytes < t.limit && t.byFunction[c.function] == 0
}

func (t *largeTimers) count(function string, bytes int) {
	t.bytes += bytes
	if t.byFunction[function] += bytes; t.byFunction[function] == 0 {
		delete(t.byFunction, function)
	}
}

// takeTimerRoom reports whether a call may go to the workers. All but large timers get an empty claim.
func (s *Server) takeTimerRoom(g *group, c *route.Call) (timerClaim, bool) {
	if c.Op != route.Fire || len(c.Argument) <= smallTimerBytes {
		return timerClaim{}, true
	}
	t, claim := &s.largeTimers, timerClaim{g, g.Group.Public().Function, len(c.Argument)}
	if t.fits(claim) {
		t.count(claim.function, claim.bytes)
		return claim, true
	}
	if g.firing != nil { // its later timers keep their order
		g.firing.timers = nil
	}
	if !g.awaitsTimerRoom {
		g.awaitsTimerRoom, t.waiting = true, append(t.waiting, claim)
		g.Pins++
	}
	return claim, false
}

// giveTimerRoom sets it aside for the groups that are next.
func (s *Server) giveTimerRoom(claim timerClaim) {
	if claim.bytes > 0 {
		s.largeTimers.count(claim.function, -claim.bytes)
		s.offerTimerRoom()
	}
}

func (s *Server) offerTimerRoom() {
	t := &s.largeTimers
	for at := slices.IndexFunc(t.waiting, t.fits); at >= 0; at = slices.IndexFunc(t.waiting, t.fits) {
		next := t.waiting[at]
		t.waiting = slices.Delete(t.waiting, at, at+1)
		t.count(next.function, next.bytes)
		s.soon(next.group, func(g *group) { s.betweenRuns(g, func() { s.useTimerRoom(next) }) })
	}
}

func (s *Server) useTimerRoom(claim timerClaim) {
	g := claim.group
	g.Pins--
	g.awaitsTimerRoom = false
	if s.largeTimers.count(claim.function, -claim.bytes); g.Owns() {
		s.runDue(g)
	}
	s.offerTimerRoom()
}
