package node

import "tagalong/internal/node/keyspace"

// ClusterKey is the one key of a node's disk that is its host's, to record the cluster in.
func ClusterKey() []byte { return keyspace.Identity.Key("cluster") }
