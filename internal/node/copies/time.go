package copies

import (
	"math"
	"slices"
	"time"

	"tagalong/internal/function"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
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

func isAdd(e function.Effect) bool { return e.Op == function.Add || e.Op == function.AddFor }

// newEnds gives the indexes of the effects that set an end. An add to a counter that had one only names it.
func newEnds(effects []function.Effect, before state.Keys) (indexes []uint32) {
	for i, e := range effects {
		if e.At == 0 {
			continue
		}
		if isAdd(e) && !mutant.On("a leap moves an end that an add had only found") {
			if old, _ := (state.Values{Keys: before}).Entry(e.Key); old.Expires == e.At {
				continue
			}
		}
		indexes = append(indexes, uint32(i))
	}
	return indexes
}

func (w *pendingWrite) dated() bool { return len(w.newEnds) > 0 }

// doubtEnds follows the logging of a write. Now is by the reckoning of its ends.
func (sp *pendingLog) doubtEnds(now time.Time) {
	if w := &sp.writes[len(sp.writes)-1]; w.dated() && sp.uncheckedFrom == 0 {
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
	writes, moved := sp.after(sp.uncheckedFrom-1), map[string]int64{}
	for i := range writes {
		if w := &writes[i]; w.moveEnds(leap, moved) {
			sp.store(w, true)
		}
	}
	if sp.datedBy += leap; sp.site != nil {
		sp.site.views = views{}
	}
}

// moveEnds puts off the write's new ends. Moved has each key's last such end, as it was: an add names its counter by that, so it follows.
func (w *pendingWrite) moveEnds(by int64, moved map[string]int64) (changed bool) {
	effects := slices.Clone(w.Effects)
	for i, e := range w.Effects {
		_, sets := slices.BinarySearch(w.newEnds, uint32(i))
		follows := isAdd(e) && moved[e.Key] != 0 && !mutant.On("an add stays behind when its counter's end is moved")
		if follows && !mutant.On("a moved end passes an add that came after it") {
			effects[i].Seen.Now += by
		}
		if sets || follows && e.At == moved[e.Key] {
			effects[i].At = min(e.At, math.MaxInt64-by) + by
		}
		if sets && e.Op != function.SetTimer {
			moved[e.Key] = e.At
		}
		changed = changed || sets || follows
	}
	if w.Effects = effects; mayRunAgain(&w.Write) && !mutant.On("a second run keeps its site's lagging time") {
		w.Run.Leapt, changed = w.Run.Leapt+by, true
	}
	return changed
}

// mayRunAgain is true of a local write that the owner may run again, at the site's time. That run may set ends though the first set none.
func mayRunAgain(w *state.Write) bool { return w.Run.Local && len(w.Effects) > 0 }

// MoveEndsOfRerun does for the effects of a second run, on the given state, what their site has done for the first's.
func MoveEndsOfRerun(effects []function.Effect, before state.Keys, leapt int64) []function.Effect {
	w := pendingWrite{Write: state.Write{Effects: effects}, newEnds: newEnds(effects, before)}
	w.moveEnds(leapt, map[string]int64{})
	return w.Effects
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
	if i := slices.IndexFunc(writes, func(w pendingWrite) bool { return w.dated() && w.at >= checkedAt }); i >= 0 {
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
