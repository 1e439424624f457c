package catalog

import (
	"cmp"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// A node that is cut off goes by the bound that it last heard of. So a lower one is first announced for the present version,
// and deployed only once every node has heard of that, or the old bound has run out, with its lease if need be.
// The root takes the deploy only while the notice stands.
const (
	boundNotices = "bound/"
	boundWait    = 5 * time.Second // the longest that one deploy waits for either
	leastWait    = 2 * time.Second // for the nodes in reach to answer
	// boundGrace is how long a notice outlasts the old bound, for a deploy that was refused to be repeated.
	boundGrace = 10 * time.Minute
)

type boundNotice struct {
	Version uint64
	Bound   time.Duration
	At      int64 // Unix milliseconds
}

func (n *boundNotice) Code(c *wire.Coder) {
	wire.Uint(c, &n.Version)
	wire.Int(c, &n.Bound)
	wire.Int(c, &n.At)
}

func declaredBound(d *function.Deployment) time.Duration {
	return cmp.Or(d.Manifest.Bound, call.DefaultBound)
}

// heldBound keeps a version that a restore deploys to the bound before it, until that step of the restore is over.
// So a bound that a function once had is never in force again, and the restore need not wait to lower it.
type heldBound struct {
	Barrier uint64
	Bound   time.Duration
}

// of gives the bound that a version has been let have, as of a barrier.
func (h heldBound) of(d *function.Deployment, barrier uint64) time.Duration {
	if h.Barrier == 0 || h.Barrier != barrier || mutant.On("a restore raises a bound at once") {
		return declaredBound(d)
	}
	return min(h.Bound, declaredBound(d))
}

// highestBound is the most that any node goes by, under a function's current version.
func (k *Catalog) highestBound(d *function.Deployment) time.Duration {
	if held, ok := k.heldBounds[d.Name]; ok {
		return held.of(d, k.Barrier())
	}
	return declaredBound(d)
}

func (k *Catalog) boundNotice(d *function.Deployment) (boundNotice, bool) {
	stored := k.settings[boundNotices+d.Name]
	if stored == nil {
		return boundNotice{}, false
	}
	var n boundNotice
	return n, wire.Decode(stored, &n) == nil && n.Version == d.Version
}

// Bound is how stale a version's bounded reads may be. The version may be nil.
func (k *Catalog) Bound(d *function.Deployment) time.Duration {
	if d == nil {
		return call.DefaultBound
	}
	if n, announced := k.boundNotice(d); announced {
		return n.Bound
	}
	return k.highestBound(d)
}

func lowersBound(from time.Duration, next *function.Deployment) bool {
	return declaredBound(next) < from && !mutant.On("a bound is lowered unannounced")
}

// withdrawLapsedBounds gives functions their own bounds back, if no deploy has followed the notice of a lower one.
func (k *Catalog) withdrawLapsedBounds() {
	for _, name := range k.names {
		d := k.Current(name)
		if n, announced := k.boundNotice(d); announced && k.Health.Time().Sub(time.UnixMilli(n.At)) > declaredBound(d)+boundGrace {
			k.withdraw(boundNotices+name, k.settings[boundNotices+name])
		}
	}
}

// lowerBound tells done once no node can answer by more than a bound, under the current version, and gives it the notice that says so.
func (k *Catalog) lowerBound(current *function.Deployment, bound time.Duration, done func(notice []byte, err *call.Error)) {
	if doubt := k.Health.TimeDoubt(); doubt != "" {
		done(nil, call.Errorf(call.NoQuorum, "the notice of a lower bound needs the time, and this node can't tell it: %s", doubt))
		return
	}
	if n, announced := k.boundNotice(current); announced && n.Bound <= bound {
		k.awaitBound(current, n, func(err *call.Error) { done(wire.Encode(&n), err) })
		return
	}
	n := boundNotice{current.Version, bound, k.Health.Time().Add(call.DefaultTimeout).UnixMilli()} // by when it has committed
	notice := wire.Encode(&n)
	k.SetSetting(boundNotices+current.Name, notice, func(err *call.Error) {
		if err != nil {
			done(nil, call.Errorf(err.Code, "the lower bound could not be announced: %s", err.Detail))
			return
		}
		n.At = k.Health.Time().UnixMilli()
		k.awaitBound(current, n, func(err *call.Error) { done(notice, err) })
	})
}

func (k *Catalog) awaitBound(current *function.Deployment, n boundNotice, done func(*call.Error)) {
	old := k.highestBound(current)
	left := time.UnixMilli(n.At).Add(old).Sub(k.Health.Time())
	wait := min(max(left, leastWait), boundWait, left+boundLease)
	k.rollCall(wait, func(silent []string) {
		var lease time.Duration
		if len(silent) > 1 { // they may be a group's quorum, which goes on giving proofs
			lease = boundLease
		}
		if len(silent) == 0 || left+lease <= wait {
			done(nil)
			return
		}
		done(call.Errorf(call.NoQuorum, "%s is out of reach, and may answer reads of %q by its bound of %v for %v more: bring it back, or deploy the lower bound again "+
			"within %v after that; until then the other nodes keep to the lower bound", silent[0], current.Name, old, (left + lease - wait).Round(time.Second), boundGrace-lease))
	})
}
