package node

// IgnoreSightings lets the simulator show that one old disk is exposed without them, since a crash may lose any. Nothing else calls it.
func (n *Node) IgnoreSightings() { n.mesh.Guard.Blind = true }

// SkipSurveys lets it show the same of surveys, which are only for a second old disk.
func (n *Node) SkipSurveys() { n.table.SkipsSurveys = true }
