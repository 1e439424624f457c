package operate

import (
	"fmt"
	"time"

	"tagalong/internal/function"
)

// noteCrashes leaves the cluster Healthy: a function's fault mustn't hold up a rolling restart.
func (h *Health) noteCrashes() {
	var crashing []function.Crashing
	for _, n := range h.Nodes {
		crashing = function.JoinCrashing(crashing, n.Usage.Crashing...)
	}
	for _, c := range crashing {
		undo := "rollback"
		if c.Staged {
			undo = "rollout withdraw"
		}
		h.note(fmt.Sprintf("%s.%s crashes: %d runs of %s, the last %v ago: %s", c.Function, c.Method, c.Crashes, c.Code(), c.Ago.Round(time.Second), c.Cause),
			fmt.Sprintf("see who is hit with `tagalong calls %[1]s --outcome crashed`, and the stack with `tagalong logs %[1]s`; then deploy a fix, or: tagalong %[2]s %[1]s", c.Function, undo))
	}
}
