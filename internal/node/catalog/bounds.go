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
	heardNotices = "bound-heard/"
	boundWait    = 5 * time.Second // a longer wait is left to the caller, who may give it up
	leastWait    = 2 * time.Second // for the nodes in reach to answer
	// boundGrace is how long a notice outlasts the old bound, for a deploy that was refused to be repeated.
	boundGrace = 10 * time.Minute
)

type boundNotice struct {
	Version uint64
	Bound   time.Duration
	At      int64  // Unix milliseconds
	Era     uint64 // one more than the generation of that time, or zero if it isn't known (version 7)
}

func (n *boundNotice) Code(c *wire.Coder) {
	wire.Uint(c, &n.Version)
	wire.Int(c, &n.Bound)
	if wire.Int(c, &n.At); wire.More(c, n.Era != 0) {
		wire.Uint(c, &n.Era)
	}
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
		if n, announced := k.boundNotice(d); announced && k.Time.Now().Sub(time.UnixMilli(n.At)) > declaredBound(d)+boundGrace {
			k.withdraw(boundNotices+name, k.settings[boundNotices+name])
		}
	}
}

// lowerBound tells done once no node can answer by more than a bound, under the current version, and gives it the notice that says so.
func (k *Catalog) lowerBound(current *function.Deployment, bound time.Duration, done func(notice []byte, err *call.Error)) {
	if doubt := k.Time.Doubt(); doubt != "" {
		done(nil, call.Errorf(call.NoQuorum, "the notice of a lower bound needs the time, and this node can't tell it: %s", doubt))
		return
	}
	// A jump of the time would end the wait early, so the notice is then given again.
	generation := k.Time.Generation()
	era := mutant.Zero("a jump ends the wait for a lower bound", generation+1)
	if n, announced := k.boundNotice(current); announced && n.Bound <= bound && n.Era == era {
		k.awaitBound(current, n, generation, func(err *call.Error) { done(wire.Encode(&n), err) })
		return
	}
	n := boundNotice{current.Version, bound, k.Time.Now().Add(call.DefaultTimeout).UnixMilli(), era} // by when it has committed
	notice := wire.Encode(&n)
	k.SetSetting(boundNotices+current.Name, notice, func(err *call.Error) {
		if err != nil {
			done(nil, call.Errorf(err.Code, "the lower bound could not be announced: %s", err.Detail))
			return
		}
		n.At = k.Time.Now().UnixMilli()
		k.awaitBound(current, n, generation, func(err *call.Error) { done(notice, err) })
	})
}

// heardByAllButOne gives the time since which all nodes but one are known to have a notice. If the root has none, it stores the given one,
// since the deploy may be repeated through another node.
func (k *Catalog) heardByAllButOne(function string, notice uint64, at time.Time) time.Time {
	var heard boundNotice
	if wire.Decode(k.settings[heardNotices+function], &heard) != nil || heard.Version != notice {
		heard = boundNotice{Version: notice, At: at.UnixMilli() + 1}
		k.SetSetting(heardNotices+function, wire.Encode(&heard), func(*call.Error) {}) // without it, a repeat only waits longer
	}
	return time.UnixMilli(heard.At)
}

// awaitBound waits out the lease, since silent nodes may be a group's quorum, which goes on giving proofs.
// A single one has had no proof since the last of the others heard.
func (k *Catalog) awaitBound(current *function.Deployment, n boundNotice, generation uint64, done func(*call.Error)) {
	old, notice := k.highestBound(current), k.versions[settingNames+boundNotices+current.Name]
	over := k.Now() + time.UnixMilli(n.At).Add(old+boundLease).Sub(k.Time.Now())
	k.rollCall(min(leastWait, over-k.Now()), func(silent []string, lastAnswer time.Duration) {
		// The stored date can't be held against a time that has jumped during the roll call.
		if len(silent) == 1 && (k.Time.Generation() == generation && k.Time.Known() || mutant.On("a jump in a roll call ends the wait for a lower bound")) {
			now := k.Time.Now()
			over = min(over, k.Now()+k.heardByAllButOne(current.Name, notice, now.Add(lastAnswer-k.Now())).Add(old).Sub(now))
		}
		switch left := over - k.Now(); {
		case len(silent) == 0 || left <= 0:
			done(nil)
		case left <= boundWait:
			k.rollCall(left, func([]string, time.Duration) { done(nil) })
		default:
			err := call.Errorf(call.NoQuorum, "%s is out of reach, and may answer reads of %q by its bound of %v for %v more. The lower bound can be deployed after that, "+
				"or once every node is back; the others keep to it already", silent[0], current.Name, old, left.Round(time.Second))
			err.RetryAfter = left
			done(err)
		}
	})
}

// PrepareBound does what a deploy with a lower bound must wait for, and deploys nothing.
func (k *Catalog) PrepareBound(name string, bound time.Duration, done func(*call.Error)) {
	k.readRoot(done, func() {
		if current := k.Current(name); current == nil || bound >= k.highestBound(current) {
			done(nil)
		} else {
			k.lowerBound(current, bound, func(_ []byte, err *call.Error) { done(err) })
		}
	})
}
