package operate

import (
	"fmt"

	"tagalong/internal/service"
)

// noteFeeds leaves the cluster Healthy: a fault that keeps the changes back is listed by itself, and a slow reader is no reason to put off a restart.
func (h *Health) noteFeeds() {
	var holds []service.FeedHold
	var unfed []string
	for _, n := range h.Nodes {
		if n.Status != nil {
			if holds = service.JoinHolds(holds, n.Status.FeedHolds...); n.Status.Unfed > 0 {
				unfed = append(unfed, n.Name)
			}
		}
	}
	for _, hold := range holds {
		advice := fmt.Sprintf("bring the reader back, make room with `tagalong feed %[1]s --gib N`, or give it up with `tagalong feed %[1]s --drop %[2]s`", hold.Function, hold.Reader)
		if hold.Percent >= 100 {
			h.note(fmt.Sprintf("the feed of %s is full of changes that its reader %s lacks, and takes no more", hold.Function, hold.Reader), advice)
		} else if hold.Percent >= service.FeedWarnsAt {
			h.note(fmt.Sprintf("the feed of %s is %d%% full of changes that its reader %s lacks", hold.Function, hold.Percent, hold.Reader), advice)
		}
	}
	for _, name := range unfed {
		h.note("has groups whose changes their feed has failed to take",
			"unless the feed is full, bring back the regionals that it can't reach; a group with 16 MiB of changes drops the next, or refuses writes if the feed is complete", name)
	}
}
