package sim

import (
	"bytes"
	"fmt"
	"slices"

	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/service"
	"tagalong/internal/wire"
)

// No client would notice a needless voter or a stale directory until much later, when disks fill up or every hint is gone.
// So the world looks for both on the disks.

func (w *World) NeedlessVoter(g *TrackedGroup, replicas []string) string {
	for _, m := range w.Machines {
		if m.Disk.VoterOf(g.Group) != nil && !slices.Contains(replicas, m.Name) {
			return fmt.Sprintf("%s keeps a voter of %s, which is on %v", m.Name, g.Group, replicas)
		}
	}
	return ""
}

func (w *World) StaleDirectory(g *TrackedGroup, replicas []string) string {
	var ids []member.ID
	for _, name := range replicas {
		ids = append(ids, member.IDOf(name))
	}
	slices.Sort(ids)
	listed, suffix := false, []byte("g"+g.String())
	for _, m := range w.Machines {
		m.Disk.Scan(keyspace.Data.Start(), keyspace.Data.End(), func(key, value []byte) bool {
			var entry directory.Entry
			// A stored value begins with its expiry, which is one byte here.
			listed = bytes.HasSuffix(key, suffix) && len(value) > 0 && wire.Decode(value[1:], &entry) == nil &&
				slices.Equal(slices.Sorted(slices.Values(entry.Nodes())), ids)
			return !listed
		})
		if listed {
			return ""
		}
	}
	return fmt.Sprintf("the directory doesn't know that %s is on %v", g.Group, replicas)
}

// idleBackstop demands that a group's backstop, if it has one, is kept up to date.
func (w *World) idleBackstop(g *TrackedGroup, info service.GroupInfo) string {
	if info.Backstop == "" {
		return ""
	}
	if held := w.ByName[info.Backstop].Disk.VoterOf(g.Group); held == nil || held.Header.Version < info.Version || held.Unsettled() {
		return fmt.Sprintf("the backstop of %s, %s, lacks version %d", g.Group, info.Backstop, info.Version)
	}
	return ""
}
