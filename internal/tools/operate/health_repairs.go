package operate

import (
	"fmt"

	"tagalong/internal/member"
)

// A replica moves only while its group has a majority in reach. So the advice for repairs and drains depends on whether any node is out.

// nodesOut names the first few members that can't vote now, or is empty.
func (h *Health) nodesOut() string {
	var names []string
	for _, n := range h.Nodes {
		if n.Standing != member.Removed && !votes(n) {
			names = append(names, n.Name)
		}
	}
	return someOf(names)
}

func (h *Health) noteUnderStrength() {
	if h.UnderStrength == 0 {
		return
	}
	remedy := "they are being repaired"
	if out := h.nodesOut(); out != "" {
		remedy = "a group is served and repaired as long as it has a majority without the nodes that are out (" + out + ")"
	}
	h.note(fmt.Sprintf("%d groups are under strength", h.UnderStrength), remedy+"; take no other node down until this is over")
}

func (h *Health) noteDraining(node string) {
	remedy := "add a node that can take them"
	if out := h.nodesOut(); out != "" {
		remedy = "bring back or remove the nodes that are out (" + out + "), since their groups may be unable to move"
	}
	h.note("draining, and still holding replicas", "wait; if it lasts, "+remedy, node)
}
