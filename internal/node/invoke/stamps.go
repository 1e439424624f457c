package invoke

import (
	"iter"
	"slices"

	"tagalong/internal/function"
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

// OldestAlike gives the earliest version since which a group's function has had the local keys and the migrations of a later one.
func (iv *Invoker) OldestAlike(group state.Group, functionVersion uint64) uint64 {
	versions := iv.versionsOf(group)
	for ; functionVersion > 1 && functionVersion <= uint64(len(versions)); functionVersion-- {
		d, before := &versions[functionVersion-1], &versions[functionVersion-2]
		sameForm := slices.Equal(d.Manifest.Migrations, before.Manifest.Migrations) && function.HookBetween(versions, before.Version, d.Version) == 0
		if !sameForm || d.Manifest.LocalKeys != before.Manifest.LocalKeys && !mutant.On("a sheet passes another prefix") {
			break
		}
	}
	return functionVersion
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
