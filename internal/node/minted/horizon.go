package minted

import (
	"encoding/base64"
	"encoding/binary"
	"maps"
	"slices"

	"tagalong/internal/member"
	"tagalong/internal/node/state"
)

// Horizon stands for the markers of all the groups that have ended under some names: those whose life span was over by a time,
// and that were minted below a version of the catalog. Such a name can have no group that the directory doesn't list.
//
// A node that is out may hold an unlisted group. So the horizon lags for the names of a few nodes, and goes on for all others.
type Horizon struct {
	Time    int64 // Unix seconds
	Catalog uint64
	Lags    Lags `json:",omitempty"` // from cluster version 8
}

// Lags gives some nodes an earlier version of the catalog, for the names that have a first voter on them. It is their records in order, so that horizons compare.
type Lags string

const lagBytes = 4 + 8

// LagsOf leaves out those that aren't below a version.
func LagsOf(versions map[member.ID]uint64, below uint64) Lags {
	var records []byte
	for _, node := range slices.Sorted(maps.Keys(versions)) {
		if versions[node] < below {
			records = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(records, uint32(node)), versions[node])
		}
	}
	return Lags(records)
}

func (l Lags) all(yield func(member.ID, uint64) bool) {
	for ; len(l) >= lagBytes; l = l[lagBytes:] {
		if !yield(member.ID(binary.BigEndian.Uint32([]byte(l[:4]))), binary.BigEndian.Uint64([]byte(l[4:lagBytes]))) {
			return
		}
	}
}

// MarshalText implements encoding.TextMarshaler.
func (l Lags) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, []byte(l)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *Lags) UnmarshalText(text []byte) error {
	records, err := base64.StdEncoding.AppendDecode(nil, text)
	*l = Lags(records)
	return err
}

func (h Horizon) at(node member.ID) uint64 {
	for lagging, version := range h.Lags.all {
		if lagging == node {
			return version
		}
	}
	return h.Catalog
}

// Covers goes by a name's shape. Only Signed can tell whether it was minted here.
func (h Horizon) Covers(group state.Group) bool {
	if h.Catalog == 0 {
		return false
	}
	b, shaped := Parse(group)
	return shaped && b.Ends != 0 && b.Ends <= h.Time && b.Catalog < h.Catalog &&
		!slices.ContainsFunc(b.Voters, func(voter state.VoterID) bool { return b.Catalog >= h.at(voter.Node) })
}

// LagsFor reports whether only a lag keeps a name from being covered.
func (h Horizon) LagsFor(group state.Group) bool {
	return h.Lags != "" && !h.Covers(group) && Horizon{Time: h.Time, Catalog: h.Catalog}.Covers(group)
}

// Join covers all that either does.
func (h Horizon) Join(other Horizon) Horizon {
	versions, catalog := map[member.ID]uint64{}, max(h.Catalog, other.Catalog)
	for node := range (h.Lags + other.Lags).all {
		versions[node] = max(h.at(node), other.at(node))
	}
	return Horizon{max(h.Time, other.Time), catalog, LagsOf(versions, catalog)}
}
