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
