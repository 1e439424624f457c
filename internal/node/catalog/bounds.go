package catalog

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// A node that is cut off goes by the bound that it last heard of. So a lower one is first announced for the present version,
// and deployed only once every node has heard of that, or the old bound has run out.
const (
	boundNotices = "bound/"
	boundWait    = 5 * time.Second // the longest that one deploy waits for either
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
	return declaredBound(d)
}

// lowersBound gives the current version, if the next has a lower bound.
func (k *Catalog) lowersBound(next *function.Deployment) *function.Deployment {
	current := k.Current(next.Name)
	if current == nil || declaredBound(next) >= declaredBound(current) || mutant.On("a bound is lowered unannounced") {
		return nil
	}
	return current
}

// lowerBound tells done once no node can answer by more than a bound, under the current version.
func (k *Catalog) lowerBound(current *function.Deployment, bound time.Duration, done func(*call.Error)) {
	if n, announced := k.boundNotice(current); announced && n.Bound <= bound {
		k.awaitBound(current, n, done)
		return
	}
	n := boundNotice{current.Version, bound, k.Health.Time().Add(call.DefaultTimeout).UnixMilli()} // by when it has committed
	k.SetSetting(boundNotices+current.Name, wire.Encode(&n), func(err *call.Error) {
		if err != nil {
			done(call.Errorf(err.Code, "the lower bound could not be announced: %s", err.Detail))
			return
		}
		n.At = k.Health.Time().UnixMilli()
		k.awaitBound(current, n, done)
	})
}

func (k *Catalog) awaitBound(current *function.Deployment, n boundNotice, done func(*call.Error)) {
	old := declaredBound(current)
	left := time.UnixMilli(n.At).Add(old).Sub(k.Health.Time())
	b := k.broadcast("")
	b.toAll, b.deadline = true, k.Now()+min(left, boundWait)
	b.done = func() {
		if len(b.awaited) == 0 || left <= boundWait {
			done(nil)
			return
		}
		silent := k.Links.Name(slices.Min(slices.Collect(maps.Keys(b.awaited))))
		done(call.Errorf(call.NoQuorum, "%s is out of reach, and may answer reads of %q by its bound of %v for %v more: bring it back, or deploy the lower bound again then",
			silent, current.Name, old, (left - boundWait).Round(time.Second)))
	}
}
