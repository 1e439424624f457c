package catalog

import (
	"fmt"
	"slices"
	"strings"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
	"tagalong/internal/version"
)

// The root holds the cluster's version. A node takes it on, as its disk's format too, in the turn in which it learns of it,
// and until then hears nothing else from nodes that have. So a disk never holds what its format lacks (journal/decisions/outages/cluster-version.md).
const (
	raiseVersionMethod = "raise-version"
	versionEntry       = "v"
)

type raiseRequest struct {
	To     version.Cluster
	Barred []string // nodes that may be left behind
}

// Version is the cluster's, as far as this node knows. Whatever a later one adds must not be written yet.
func (k *Catalog) Version() version.Cluster { return k.identity.format }

// Barred says why this node can take no part in its cluster, or is empty.
func (k *Catalog) Barred() string { return k.barred }

// RaiseVersion finishes an upgrade. It is a Conflict if a member can't work at that version, and isn't among the barred.
func (k *Catalog) RaiseVersion(to version.Cluster, barred []string, done func(*call.Error)) {
	k.edit(raiseVersionMethod, raiseRequest{to, barred}, func(_ []byte, err *call.Error) { done(err) })
}

// versionIn gives zero for an entry that is absent.
func versionIn(e entry) (v version.Cluster) {
	fromJSON(e.Value, &v)
	return v
}

// takeVersion reports whether this release may store news of the root. If not, the node falls silent.
func (k *Catalog) takeVersion(news []entry) bool {
	v := k.Version()
	for _, e := range news {
		if e.Name == versionEntry {
			v = max(v, versionIn(e))
		}
	}
	switch {
	case v > k.self.Versions.Latest && !mutant.On("an old release takes on a later version"):
		k.barred = fmt.Sprintf("this node is barred: the cluster is at version %d, and this release works at %v. Start it with the release that the others run", v, k.self.Versions)
		k.Log.Error(k.barred)
		k.Links.Close()
		k.OnBarred()
		return false
	case v > k.Version():
		k.Log.Info("the cluster's version has risen", "version", v)
		k.identity.format = v
		k.saveIdentity()
	}
	return true
}

// versionUnrecorded is true, until the root has its version, of a founder and of a regional that has opened a disk from before its oldest.
func (k *Catalog) versionUnrecorded() bool {
	return k.self.Kind == member.Regional && k.Version() > k.rootVersion
}

func (r root) version() version.Cluster {
	stored, _ := r.Get(entryKeys + versionEntry)
	return versionIn(decodeEntry(stored))
}

func (r root) raiseVersion(req raiseRequest) function.Outcome {
	if r.version() >= req.To {
		return function.Outcome{}
	}
	if req.To <= version.Supported().Oldest { // no release that lacks it can reach this one, so none is waited for
		return r.put(versionEntry, toJSON(req.To))
	}
	var behind []string
	able := 0
	r.Scan(entryKeys+memberNames, "", func(_, stored []byte) bool {
		var m member.Member
		switch {
		case !fromJSON(decodeEntry(stored).Value, &m) || m.Standing == member.Removed:
		case m.Versions.Latest < req.To && !slices.Contains(req.Barred, m.Name):
			behind = append(behind, m.Name)
		case m.Versions.Latest >= req.To && m.Kind == member.Regional:
			able++
		}
		return true
	})
	switch slices.Sort(behind); {
	case len(behind) > 0:
		return refuse(call.Conflict, "these nodes last ran a release that can't work at version %d: %s", req.To, strings.Join(behind, ", "))
	case 2*able <= r.activeRegionals():
		return refuse(call.Conflict, "most regionals must be able to work at version %d, and %d can", req.To, able)
	}
	return r.put(versionEntry, toJSON(req.To))
}
