package node

import "time"

// AgeAccess comes before the first turn. It says how long ago an earlier run last knew its access rules to be up to date.
func (n *Node) AgeAccess(by time.Duration) { n.catalog.AgeAccess(by) }
