package invoke

import (
	"fmt"
	"iter"

	"github.com/cespare/xxhash/v2"

	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/version"
)

// LocalKeys gives the prefix of a causal group's stamped keys under a version of its function, or nothing.
func (iv *Invoker) LocalKeys(group state.Group, functionVersion uint64) string {
	versions := iv.Catalog.Versions(group.Public().Function)
	if functionVersion == 0 || functionVersion > uint64(len(versions)) || iv.Links.Version() < version.Fourth {
		return ""
	}
	return versions[functionVersion-1].Manifest.LocalKeys
}

// EveryLocalKeys gives the prefixes that a group's function has declared, in any version.
func (iv *Invoker) EveryLocalKeys(group state.Group) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, d := range iv.Catalog.Versions(group.Public().Function) {
			if d.Manifest.LocalKeys != "" && !yield(d.Manifest.LocalKeys) {
				return
			}
		}
	}
}

// Layout stands for the form that a version gives a group's keys: its local keys, its migrations and its hook. It is zero if that has no local keys.
func (iv *Invoker) Layout(group state.Group, functionVersion uint64) uint64 {
	prefix := iv.LocalKeys(group, functionVersion)
	if prefix == "" {
		return 0
	}
	d := &iv.versionsOf(group)[functionVersion-1]
	return max(xxhash.Sum64(fmt.Appendf(nil, "%q %q %d", mutant.Zero("a sheet passes another prefix", prefix), d.Manifest.Migrations, d.HadHook())), 1)
}

// RequestOf describes a causal write for its stamp.
func (iv *Invoker) RequestOf(c *route.Call, job *Job) state.Request {
	prefix := iv.LocalKeys(c.Group, job.Version)
	if prefix == "" {
		return state.Request{}
	}
	r := state.Request{
		Prefix: prefix, ID: c.ID, Digest: state.Digest(job.Method, job.Argument), Player: c.Player(),
		Raise: c.Causal.Raise, GivenUp: c.Order.GivenUp, Ordered: c.Order.Nonce != 0,
	}
	now := job.Now.UnixMilli()
	if date, _ := r.Date(); max(date-now, now-date) > state.DatesAgree && iv.timeDoubt(job) == "" {
		r.Now, r.Lags = now, iv.Time.ClocksLead() > 0
	}
	return r
}

// LatestID is the latest date that an ID may have now, if it is to stamp a key. A caller may go by a right clock.
func (iv *Invoker) LatestID() int64 {
	return iv.Time.Now().Add(mutant.Zero("a right clock's ID is too far ahead of a time that lags", iv.Time.ClocksLead())).UnixMilli() + state.MaxStampLead
}
