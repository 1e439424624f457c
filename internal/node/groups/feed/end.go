package feed

import "tagalong/internal/node/core"

// ReportsEnd reports whether a feed must hear of the group's delete.
func (f *Feeder) ReportsEnd(r *core.Replica) bool {
	return f.Feeds(r) || f.mayBeKnown(r)
}
