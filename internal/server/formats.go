package server

import "tagalong/internal/node"

// Nodes work together only if their WireVersion is the same, and open no folder of a later DiskFormat.
const (
	WireVersion = node.WireVersion
	DiskFormat  = node.DiskFormat
)
