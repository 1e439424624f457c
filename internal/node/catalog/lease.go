package catalog

import (
	"time"

	"tagalong/internal/function"
)

// A deploy can't wait for every node, since some are always out. So a node goes by what a deploy may have narrowed only for a time
// after its last read of the root. See journal/decisions/deploys/leases-on-the-catalog.md.
const (
	boundLease  = time.Minute // beyond the bound itself
	accessLease = 24 * time.Hour

	renewBoundsAfter = boundLease / 3 // while bounded reads come
	edgePollEvery    = time.Hour
)

// lease dates this copy.
type lease struct {
	wasRead   bool          // in this run
	currentAt time.Duration // when the last whole read of the root began, or else the run
	renewAt   time.Duration // before which no renewal is tried
	accessAt  time.Duration // currentAt, or when a later canvass began that most edges answered
	canvass   canvass
}

func (k *Catalog) renewLease() {
	if now := k.Now(); now >= k.lease.renewAt {
		k.lease.renewAt = now + pollEvery
		k.Refresh(nil)
	}
}

// LeasedBound is Bound, or zero if a deploy may have lowered that without this node. A quorum must then confirm each read.
func (v *View) LeasedBound(d *function.Deployment) time.Duration {
	l, now, bound := &v.catalog.lease, v.lane.Now(), v.Bound(d)
	age := now - l.currentAt
	if (!l.wasRead || age > renewBoundsAfter) && now >= l.renewAt {
		v.lane.Outside(v.original.renewLease)
	}
	if !l.wasRead || age > (bound+boundLease)/8*7 { // a clock may be slow by an eighth
		return 0
	}
	return bound
}

// KnowsAccess reports whether this copy's credentials and access rules are recent enough to let a caller in.
func (v *View) KnowsAccess() bool { return v.lane.Now()-v.catalog.lease.accessAt < accessLease }

// Shown is the latest version of the catalog that a peer has named, which this copy may lack.
func (v *View) Shown() uint64 { return v.catalog.newestShown() }

// findUnaware completes a release's answer. For each function whose access it has narrowed, that names the nodes which may still go by the wider rules.
func (k *Catalog) findUnaware(deployed []function.Deployment, sentAt int64, done func()) {
	var narrowed []*function.Deployment
	for i, d := range deployed {
		if versions := k.Versions(d.Name); d.Version <= uint64(len(versions)) && narrows(&d.Manifest, versions[:d.Version], sentAt) {
			narrowed = append(narrowed, &deployed[i])
		}
	}
	if len(narrowed) == 0 {
		done()
		return
	}
	k.rollCall(leastWait, func(silent []string, _ time.Duration) {
		for _, d := range narrowed {
			d.Unaware = silent
		}
		done()
	})
}

// narrows compares the last version's manifest with the one before. To deploy it again is to ask about all that a node may still go by.
func narrows(last *function.Manifest, versions []function.Deployment, sentAt int64) bool {
	for i := len(versions) - 2; i >= 0; i-- {
		if last.Narrows(versions[i].Whole().Manifest) {
			return true
		}
		if again := versions[len(versions)-1].DeployedAt != sentAt; !again || versions[i].DeployedAt < sentAt-accessLease.Milliseconds() {
			break
		}
	}
	return false
}
