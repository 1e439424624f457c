package copies

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/version"
)

// A site is far if a commit through the owner would be late. It answers a write early, once its buddies hold that, if no order could
// change the answer: the run is blind, no other call has had its ID, and its lease allows it (lease.go).
// Nobody is shown the write until it has committed.

// keepIdleStream is how long a far site keeps its stream after the last such write. If the site goes out meanwhile, the group waits for it.
const keepIdleStream = 20 * time.Second

// far is what a site knows of its use for early answers.
type far struct {
	isFar      bool            // as of the last renewal
	earlyUntil time.Duration   // after the last write that could have had one
	sighted    map[string]bool // methods whose last run at the owner wasn't blind, so that they aren't run here in vain
}

// Wrote tells a site of the owner's answer to a write whose ID was fresh.
func (k *Keeper) Wrote(c *route.Call, a *route.Answer) {
	r := k.copies[c.Group]
	if r == nil || !r.isFar || !c.ID.Minted() && !k.believesFreshMark() {
		return
	}
	if r.sighted == nil {
		r.sighted = map[string]bool{}
	}
	if r.sighted[c.Method] = !a.Blind; a.Blind {
		r.earlyUntil = k.Now() + keepIdleStream
	}
	if (r.streamIsAmiss() || r.lacksLease()) && !r.closed {
		r.renew(false)
	}
}

// believesFreshMark reports whether a caller's word that its ID is unused will do for an early answer. Only the owner can check that word.
// Earlier releases take it, so all sites do until the upgrade is finished.
func (k *Keeper) believesFreshMark() bool { return k.Links.Version() < version.Third }

func (r *replica) answersEarly() bool { return r.isFar && r.keeper.Now() < r.earlyUntil }

func (r *replica) mayAnswerEarly(q *Request) bool {
	if !r.isFar || !r.site.takesWrites() || !r.buddiesInReach() || r.unfed() || r.holdsLateWrites() {
		return false
	}
	unused := q.Call.ID.Minted() || r.keeper.believesFreshMark()
	fresh := unused && !q.UsedID && !q.Call.Tainted && !q.Call.Order.GivenUp || mutant.On("a used ID is answered early")
	follows := r.meets(&q.Call.Past, r.last()) && (!q.tokenless() || !r.behindAnswers()) || mutant.On("an early write passes its causes")
	return fresh && follows && (!r.sighted[q.Call.Method] || mutant.On("a run that has read is answered early"))
}

// serveEarly tries a write here. Whatever is in the way, a refusal too, is left to the owner.
func (r *replica) serveEarly(q *Request) {
	if r.site.running || r.keeper.Swamped() {
		r.await(q)
		return
	}
	view, _ := r.viewFor(true)
	job, _ := r.prepare(q, &view.Header)
	if record, err := r.check(q); job == nil || !job.Write || record != nil || err != nil || !r.leaseAllows(q.Call.ID, job.Version) {
		r.forward(q, "")
		return
	}
	r.answer(q, &view.Header, job)
	r.write(q, job, early)
}

// finishEarly adds a run to the pending log, if it may be answered before it is ordered.
func (r *replica) finishEarly(q *Request, run *run) {
	blind := run.outcome.Blind || mutant.On("a run that has read is answered early")
	switch {
	case r.ownerOutOfReach() && !mutant.On("a site answers early in a cut"): // since the run began
		r.enqueue(q)
	case len(r.keeper.invoker.NewReceivers(q.Call, r, run.outcome.Effects)) > 0: // the owner charges for those
		r.forward(q, "")
	case run.outcome.Err != nil || !blind || !r.hasRoom(len(run.outcome.Result)) || r.pendingLog(q, run) != nil:
		r.forward(q, "")
	default:
		r.earlyUntil = r.keeper.Now() + keepIdleStream
		if r.save(q, call.SavedYes); r.lacksLease() { // which a minted ID didn't need
			r.renew(false)
		}
	}
}
