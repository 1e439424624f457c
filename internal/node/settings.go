package node

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/version"
)

// SwapSetting implements service.Node.
func (n *Node) SwapSetting(name string, old, value []byte, done func(*call.Error)) {
	n.catalog.SwapSetting(name, old, value, done)
}

// RefreshCatalog brings what the node knows up to a read of the root that begins after now.
func (n *Node) RefreshCatalog(timeout time.Duration, done func(*call.Error)) {
	n.catalog.RefreshWithin(timeout, done)
}

// RootOwner gives the node that has just answered this one for the root, or zero.
func (n *Node) RootOwner() member.ID { return n.catalog.RootOwner() }

// RaiseVersion implements service.Node.
func (n *Node) RaiseVersion(to version.Cluster, barred []string, done func(*call.Error)) {
	n.catalog.RaiseVersion(to, barred, done)
}
