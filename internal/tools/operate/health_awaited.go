package operate

import (
	"fmt"
	"maps"
	"slices"

	"tagalong/client"
	"tagalong/internal/member"
)

// noteAwaited has one Problem for each node whose word on a restart is lacking. If it is out and has no excuse, only an operator can end the wait.
func (h *Health) noteAwaited(standing map[string]client.NodeStatus) {
	awaiting, stopped := map[string][]string{}, map[string]int{}
	for _, n := range h.Nodes {
		if n.Status == nil || n.Standing == member.Removed {
			continue
		}
		for _, peer := range n.Status.Awaiting {
			awaiting[peer] = append(awaiting[peer], n.Name)
		}
		if wentBack(n) {
			h.note("put back to old copies together, or beside nodes that have started empty, so their groups may have lost writes, and are stopped",
				"mount any volume that is missing; or, to accept the loss, stop all nodes, and give every folder that was put back one new stamp: tagalong accept-loss STAMP DATA; start the other nodes empty", n.Name)
		}
		for _, peer := range n.Status.Unexcused {
			if p, known := standing[peer]; known && (p.Status == nil || p.Status.Isolated) && !n.Status.Isolated {
				stopped[peer]++
			}
		}
	}
	if slices.ContainsFunc(h.Nodes, wentBack) { // to bring a node back may then cost the others their disks
		return
	}
	for _, peer := range slices.Sorted(maps.Keys(awaiting)) {
		if stopped[peer] == 0 {
			h.note(fmt.Sprintf("awaiting %s after a restart of one or the other, whose votes may not count until its disk is vouched for", peer),
				fmt.Sprintf("bring %s back; if it is gone for good: tagalong remove --dead %[1]s", peer), awaiting[peer]...)
		}
	}
	for _, peer := range slices.Sorted(maps.Keys(stopped)) {
		remedy := "bring it back; if it is gone for good, this frees them: tagalong remove --dead " + peer
		if standing[peer].Kind == member.Regional {
			remedy += "; if that is refused, start its name on any machine with an empty folder"
		}
		h.note(fmt.Sprintf("groups may be stopped until %s is back: %d of the nodes that have restarted can't vote beside it without its word", peer, stopped[peer]), remedy, peer)
	}
}

func wentBack(n client.NodeStatus) bool { return n.Status != nil && len(n.Status.WentBackWith) > 0 }
