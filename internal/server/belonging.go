package server

import (
	"bytes"
	"fmt"

	"tagalong/internal/node"
)

// A store names its cluster. Names, and so IDs, recur between clusters: what a stray store remembers of its old peers
// would expose their namesakes' disks as old, and they would give them up.
var clusterKey = node.ClusterKey()

// claimStore records the cluster in the store, or refuses a store that may be another's. It comes before the first turn.
func (l *life) claimStore(empty bool) error {
	const remedy = "move it away, and the node joins this cluster empty"
	root := l.keys.Identity().Root.Fingerprint()
	own := append(root[:], l.keys.Identity().Founding()...)
	switch recorded, known := l.store.Get(clusterKey); {
	case known && !bytes.Equal(recorded, own):
		return fmt.Errorf("%s belongs to another cluster than the node's credentials: %s", l.folder.store(), remedy)
	case known:
	case !empty && !l.keys.get().HadStore:
		return fmt.Errorf("%s is from an earlier release and older than the node's credentials, so it may belong to another cluster: %s", l.folder.store(), remedy)
	default:
		l.store.Set(clusterKey, own)
	}
	return nil
}
