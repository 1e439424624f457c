package member

// Most reports whether some members are the larger part of a cluster: two or more, with over half of its edges, or of its nodes if it has no edge.
// Any two such parts share a node.
func Most(members []Member, in func(*Member) bool) bool {
	var all, part struct{ nodes, edges int }
	for i := range members {
		m, edge := &members[i], 0
		if m.Standing == Removed {
			continue
		}
		if m.Kind == Edge {
			edge = 1
		}
		if all.nodes, all.edges = all.nodes+1, all.edges+edge; in(m) {
			part.nodes, part.edges = part.nodes+1, part.edges+edge
		}
	}
	return part.nodes > 1 && (2*part.edges > all.edges || all.edges == 0 && 2*part.nodes > all.nodes)
}
