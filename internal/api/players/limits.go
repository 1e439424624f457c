package players

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
)

// maxIDLead bounds how far ahead of the cluster's clock a player's request ID may be.
// A group forgets IDs in order, so one from the future would hold its records, or expire everyone else's.
const maxIDLead = time.Minute

// Limits holds each recent player's allowance at this entry.
type Limits struct {
	settings   schema.Players
	allowances *lru.Cache[string, *Allowance]
}

// Allowance is what one player may still do.
type Allowance struct {
	// Held is the entry's memory that the player is using, in bytes.
	Held atomic.Int64
	// Kept counts its HTTP connections that stay open whoever else needs a place.
	Kept atomic.Int64

	keeper atomic.Pointer[Limits] // nil once it has been forgotten
	used   atomic.Bool            // by Again, since it was last the oldest

	calls, births rate.Limiter
	refusals      Streak
	mayCreate     atomic.Int64 // calls in flight that could each give birth to a group
}

// NewLimits starts every player with a full allowance.
func NewLimits(settings schema.Players) *Limits {
	allowances, _ := lru.NewWithEvict(remembered, func(_ string, a *Allowance) { a.keeper.Store(nil) }) // fails only on a size below one
	return &Limits{WithDefaults(settings), allowances}
}

// Follow reports whether these are the limits that some settings ask for.
func (l *Limits) Follow(settings schema.Players) bool {
	a, b := l.settings, WithDefaults(settings)
	return a.CallsPerSecond == b.CallsPerSecond && a.CallBurst == b.CallBurst && a.GroupsPerHour == b.GroupsPerHour && a.GroupBurst == b.GroupBurst
}

// Of gives a player's allowance.
func (l *Limits) Of(player string) *Allowance {
	a, ok := l.allowances.Get(player)
	if !ok {
		a = &Allowance{
			calls:  *rate.NewLimiter(rate.Limit(l.settings.CallsPerSecond), l.settings.CallBurst),
			births: *rate.NewLimiter(rate.Limit(l.settings.GroupsPerHour/3600), l.settings.GroupBurst),
		}
		a.keeper.Store(l)
		l.reprieve()
		if first, raced, _ := l.allowances.PeekOrAdd(player, a); raced {
			a = first
		}
	}
	return a
}

// Again is Of for a caller that has kept what Of once gave, or nil. It spares a call the search, which misses the processor's cache many times.
func (l *Limits) Again(player string, kept *Allowance) *Allowance {
	if kept == nil || kept.keeper.Load() != l {
		return l.Of(player)
	}
	kept.used.Store(true)
	return kept
}

// reprieve moves the allowances that Again has given out of the way, if one is about to be forgotten.
func (l *Limits) reprieve() {
	for i := 0; i < remembered && l.allowances.Len() == remembered; i++ {
		player, oldest, _ := l.allowances.GetOldest()
		if !oldest.used.Swap(false) {
			return
		}
		l.allowances.Get(player)
	}
}

// Spend takes one call from the allowance. The admin's is nil, and has no end.
func (a *Allowance) Spend(now time.Time) *call.Error {
	if a != nil && !a.calls.AllowN(now, 1) {
		return a.refusals.Refuse(call.Errorf(call.Overloaded, "a player may make %g calls a second", float64(a.calls.Limit())), now, call.DefaultTimeout)
	}
	return nil
}

// BeginMint takes a call from the allowance, holds up to the wanted number of groups, and says how many. EndMint must follow.
func (a *Allowance) BeginMint(wanted int, now time.Time) (held int, _ *call.Error) {
	if err := a.Spend(now); err != nil || a == nil {
		return wanted, err
	}
	for held < wanted && a.holdBirth(now) {
		held++
	}
	if held == 0 {
		return 0, call.Errorf(call.Overloaded, "a player may create %g groups an hour", float64(a.births.Limit())*3600)
	}
	return held, nil
}

// EndMint charges for the names that were given.
func (a *Allowance) EndMint(held, given int, now time.Time) {
	if a != nil {
		a.births.ReserveN(now, given)
		a.mayCreate.Add(-int64(held))
	}
}

func (a *Allowance) holdBirth(now time.Time) bool {
	if float64(a.mayCreate.Add(1)) > a.births.TokensAt(now) {
		a.mayCreate.Add(-1)
		return false
	}
	return true
}

// Begin decides whether the request may create its group. End must follow.
func (a *Allowance) Begin(req *call.Request, now time.Time) {
	if !a.holdBirth(now) {
		req.NoCreate = true
	}
}

// End charges for the group that the request created, or did not wait for.
func (a *Allowance) End(req *call.Request, reply *call.Reply, now time.Time) {
	if req.NoCreate {
		return
	}
	if reply.Created || reply.MayHaveCreated {
		a.births.ReserveN(now, 1)
	}
	a.mayCreate.Add(-1)
}

// CheckRequestID refuses an ID that a group would have to keep for longer than usual.
func CheckRequestID(id string, now time.Time) *call.Error {
	if id == "" {
		return nil
	}
	made, ok := schema.TimeOfID(id)
	if !ok || strings.ToLower(id) != id {
		return call.Errorf(call.BadRequest, "a player's request ID must be a UUIDv7, in lower case with hyphens")
	}
	if lead := made.Sub(now); lead > maxIDLead {
		return call.Errorf(call.BadRequest, "the request ID is %v ahead of the cluster's clock: correct yours by %s", lead.Round(time.Second), schema.TimeMs)
	}
	return nil
}

// LimitStops gives what stands for the Stops of a player's write. Each takes a record, so it may name only a few, and only IDs that it could use.
func LimitStops(ids []string, now time.Time) []string {
	const few = 4
	if len(ids) > few || slices.ContainsFunc(ids, func(id string) bool { return CheckRequestID(id, now) != nil }) {
		return []string{call.AnyID}
	}
	return ids
}
