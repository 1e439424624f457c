package node

// IgnoreSightings lets the simulator show that one old disk is exposed without them, since a crash may lose any. Nothing else calls it.
func (n *Node) IgnoreSightings() { n.mesh.Guard.Blind = true }
