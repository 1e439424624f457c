package copies

import (
	"math"
	"slices"
	"time"

	"tagalong/internal/function"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
)

// A cut-off site's time may lag: it may have been frozen, or the cluster's may have run ahead. So a local write that sets an end
// stays at its site until the regionals have been heard. If the time leaps meanwhile, its ends leap too.

// leastLeap is in milliseconds.
const leastLeap = 1000

// unchecked is what a pending log knows of such writes.
type unchecked struct {
	uncheckedFrom uint64        // the first one's position, or zero
	datedBy       int64         // the keeper's date, when their ends were last in step with it
	cutUntil      time.Duration // when the owner was last out of reach
}

// date changes only if the time leaves the monotonic clock.
func (k *Keeper) date(now time.Time) int64 { return now.Add(-k.Now()).UnixMilli() }

func hasEnd(e function.Effect) bool { return e.At != 0 }

// doubtEnds follows the logging of a local write that has used the time, which by the same reckoning is now.
func (sp *pendingLog) doubtEnds(now time.Time) {
	w := &sp.writes[len(sp.writes)-1]
	if w.dated = slices.ContainsFunc(w.Effects, hasEnd); w.dated && sp.uncheckedFrom == 0 {
		sp.unchecked = unchecked{w.Position, sp.keeper.date(now), w.at}
	}
}

func (sp *pendingLog) withholds(position uint64) bool {
	return sp.uncheckedFrom != 0 && position >= sp.uncheckedFrom && !mutant.On("a local write leaves before its time is checked")
}

// followLeap leaves each key and timer as long to go as it had before.
func (sp *pendingLog) followLeap() {
	if sp.uncheckedFrom == 0 || mutant.On("a site's ends stay behind when its time leaps") {
		return
	}
	leap := sp.keeper.date(sp.keeper.Health.Time()) - sp.datedBy
	if leap < leastLeap {
		return
	}
	writes := sp.after(sp.uncheckedFrom - 1)
	for i := range writes {
		if w := &writes[i]; w.dated {
			w.Effects = endsMovedOn(w.Effects, leap)
			sp.store(w.Write, true)
		}
	}
	if sp.datedBy += leap; sp.site != nil {
		sp.site.views = views{}
	}
}

func endsMovedOn(effects []function.Effect, by int64) []function.Effect {
	effects = slices.Clone(effects)
	for i, e := range effects {
		if hasEnd(e) {
			effects[i].At = min(e.At, math.MaxInt64-by) + by
		}
	}
	return effects
}

// checkEnds lets the writes go that were made before the time was last checked.
func (sp *pendingLog) checkEnds() {
	if sp.followLeap(); sp.uncheckedFrom == 0 {
		return
	}
	k := sp.keeper
	if k.Health.Isolated() || sp.site != nil && sp.site.ownerOutOfReach() {
		sp.cutUntil = k.Now()
	}
	checkedAt, writes := k.Health.CheckedAt(sp.cutUntil), sp.after(sp.uncheckedFrom-1)
	sp.uncheckedFrom = 0
	if i := slices.IndexFunc(writes, func(w pendingWrite) bool { return w.dated && w.at >= checkedAt }); i >= 0 {
		sp.uncheckedFrom = writes[i].Position
	}
}

// awaitsWitnesses keeps a write until peers have borne out its time, and its client's next ones behind it. It reports whether it did.
func (r *replica) awaitsWitnesses(q *Request) bool {
	waits := r.keeper.invoker.AwaitsWitnesses(q.Call) ||
		r.unwitnessed && slices.ContainsFunc(r.queued, func(earlier *Request) bool { return invoke.Follows(q.Call, earlier.Call) })
	if waits = waits && !r.keeper.outwaited(q); waits {
		r.keepForWitnesses(q)
	}
	return waits
}

func (r *replica) keepForWitnesses(q *Request) {
	if r.enqueue(q); !r.unwitnessed {
		r.unwitnessed = true
		r.keeper.invoker.AfterWitness(func() {
			r.unwitnessed = false
			r.serveQueued()
		})
	}
}
