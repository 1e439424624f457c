package operate

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tagalong/client"
	"tagalong/internal/member"
)

// These leave the cluster Healthy: no wait would end them, and a rolling restart makes them no worse.

// stranded names groups that will never answer, and reports whether there are more.
func (h *Health) stranded() (names []string, more bool) {
	for _, n := range h.Nodes {
		if n.Status != nil {
			names, more = append(names, n.Status.SomeStranded...), more || n.Status.Stranded > len(n.Status.SomeStranded)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), more
}

func (h *Health) noteStranded() {
	names, more := h.stranded()
	if len(names) == 0 {
		return
	}
	if more {
		names = append(names, "and more")
	}
	h.note("most disks of these groups are retired, so they will never answer: "+strings.Join(names, ", "),
		"to bring them back from the replicas that are left: tagalong recover --all; for a shard of the directory, restore a backup into a new cluster")
}

func (h *Health) noteDomains(members []client.Member) {
	domains, regionals := map[string]bool{}, 0
	for _, m := range members {
		if m.Kind == member.Regional && m.Standing == member.Active {
			domains[cmp.Or(m.Domain, "\x00"+m.Name)] = true
			regionals++
		}
	}
	if regionals >= minRegionals && len(domains) < minRegionals {
		h.note(fmt.Sprintf("the active regionals are in only %d domains, so the loss of one can stop the root, the directory and the groups on them", len(domains)),
			"start a regional in another domain, or take one back with `tagalong drain --undo NODE`")
	}
}
