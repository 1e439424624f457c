package minted

import "tagalong/internal/node/state"

// Horizon stands for the markers of all the groups that have ended under some names: those whose life span was over by a time,
// and that were minted below a version of the catalog. Such a name can have no group that the directory doesn't list.
type Horizon struct {
	Time    int64 // Unix seconds
	Catalog uint64
}

// Covers goes by a name's shape. Only Signed can tell whether it was minted here.
func (h Horizon) Covers(group state.Group) bool {
	if h.Catalog == 0 {
		return false
	}
	b, shaped := Parse(group)
	return shaped && b.Ends != 0 && b.Ends <= h.Time && b.Catalog < h.Catalog
}

// Join covers all that either does.
func (h Horizon) Join(other Horizon) Horizon {
	return Horizon{max(h.Time, other.Time), max(h.Catalog, other.Catalog)}
}
