package operate

import "fmt"

// noteFeeds leaves the cluster Healthy: what keeps the changes back is listed by itself.
func (h *Health) noteFeeds() {
	for _, n := range h.Nodes {
		if n.Status != nil && n.Status.Unfed > 0 {
			h.note(fmt.Sprintf("the changes of %d groups can't reach their feed", n.Status.Unfed),
				"bring back the regionals that it can't reach, before a group has 16 MiB of them", n.Name)
		}
	}
}
