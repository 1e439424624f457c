package copies

import (
	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/session"
)

// Expect opens a site while its first call is on the way to the owner, and not after: a caller may have to wait for both.
// The level is a guess, which the owner's answer checks.
func (k *Keeper) Expect(group state.Group, hint session.Route, writes bool) {
	if k.Guard.Incarnation() == 0 || len(k.copies) >= k.limits.Copies || !k.places.KeepsCopies() || !k.router.Finds(group, hint) {
		return
	}
	r := k.add(group)
	r.level, r.guessed, r.Slot, r.wantedUntil = call.Causal, &hint, k.store.NewSlot(), k.Now()+keepUnused
	r.doubted = writes // a quorum's word takes long enough for the snapshot to have the write, which saves a round trip
	r.renew(false)
}

// hint is the route that the copy's first caller brought, until an owner has answered.
func (r *replica) hint() session.Route {
	if r.guessed == nil {
		return session.Route{}
	}
	return *r.guessed
}

// checkGuess drops a copy that was made on a guess, unless an owner's answer bears it out.
func (r *replica) checkGuess(a *route.Answer) {
	if r.guessed != nil && !r.dropped && (a.Err != nil || a.Level != call.Causal) {
		r.drop()
	}
	r.guessed = nil
}

// misjudged is true of a copy whose state belies the guess that it was made on. A snapshot may come before any answer, and outlast the run.
func (r *replica) misjudged() bool {
	return r.Header.Level != r.level && !mutant.On("a copy keeps the level that was guessed")
}
