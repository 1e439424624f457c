package node

import (
	"tagalong/internal/node/keyspace"
	"tagalong/internal/wire"
)

// The versions of what a node sends to others, and of what it keeps on its disk.
const (
	WireVersion = wire.Version
	DiskFormat  = keyspace.Format
)

// ClusterKey is the one key of a node's disk that is its host's, to record the cluster in.
func ClusterKey() []byte { return keyspace.Identity.Key("cluster") }
