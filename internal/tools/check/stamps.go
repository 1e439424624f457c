package check

import (
	"fmt"
	"slices"
	"strings"

	"github.com/google/uuid"

	"tagalong/internal/call"
	"tagalong/internal/tools/history"
)

// A write is portable if it puts or deletes one of its function's local keys in a causal group, under a UUIDv7, and isn't raised.
// Only such a write may run at a cut-off site, and so be answered `local`, run twice, or be lost. Its ID is its stamp:
// of two on one key, the higher comes later everywhere. Every other write runs once, at the owner.

// isLocalKey reports whether a request's key may have a stamp. Of a method that the checker doesn't know, any may.
func (g *group) isLocalKey(r *request) bool {
	if g.Level != call.Causal || g.function.NoLocalWrites {
		return false
	}
	return r.verb == unmodelled || g.sample.localKeys != nil && !r.key.counter && strings.HasPrefix(r.key.name, *g.sample.localKeys)
}

func (g *group) noteStamp(r *request, first *history.Op) {
	id, err := uuid.Parse(first.ID)
	dated := err == nil && len(first.ID) == 36 && id.Version() == 7 && id.Variant() == uuid.RFC4122
	r.portable = dated && !first.Raised && (r.verb == put || r.verb == unmodelled) && g.isLocalKey(r)
	if r.portable && !g.function.PartlyStamped {
		r.stamp = strings.ToLower(first.ID)
	}
}

// outstamps reports whether the stamps alone put a write after another to its key.
func (r *request) outstamps(other *request) bool { return other.stamp != "" && r.stamp > other.stamp }

// mayBeOnSheet reports whether a site may have run a write, unknown to the owner.
func (r *request) mayBeOnSheet() bool {
	return r.portable && slices.ContainsFunc(r.attempts, func(op *history.Op) bool { return op.Local || op.Code != "" && mayHaveRun(op) })
}

// mayBeStale reports whether a write has succeeded only as given up, and so may have changed nothing.
func (r *request) mayBeStale() bool { return r.portable && r.fate == done && r.answer.GivenUp }

// checkNotStale demands that a write's success was no stale one's. Its node held all that its client knew when it first sent it.
func (c *causalCheck) checkNotStale(a *attempt) *Finding {
	w := a.write
	if w == nil || w.stamp == "" || a.op != a.attempts[0] || a.op.GivenUp || w.shared {
		return nil
	}
	for _, known := range append(c.keys[w.key].known(w.past, a.op.End, w), a.session.to(w.key)...) {
		if known.outstamps(w.request) && known.start <= a.op.Start {
			return violation(CausalOrder, fmt.Sprintf("a write of %q succeeded, though its client knew of one with a higher ID", w.key.name), a.op, known.attempts[0])
		}
	}
	return nil
}

// stampsLast is how long a deleted key keeps its own stamp, less a margin. After that it may be any absent key's.
const stampsLast = 14 * idsLast

// explainStale demands that stale_id is given only where a higher stamp may be.
func (c *causalCheck) explainStale(a *attempt) *Finding {
	mayBeHigher := func(r *request) bool {
		if r == a.request || r.fate == rejected || r.start-2*c.clockError > a.op.End {
			return false
		}
		return r.start+stampsLast < a.op.End || r.key == a.key && r.writes() && !a.outstamps(r)
	}
	isUnmodelled := func(r *request) bool { return r.verb == unmodelled }
	if c.initial[a.key].set || slices.ContainsFunc(c.all, mayBeHigher) || slices.ContainsFunc(c.all, isUnmodelled) {
		return nil
	}
	return violation(ValidRequest, "a write got stale_id, though its key had no write with a higher ID", a.op)
}
