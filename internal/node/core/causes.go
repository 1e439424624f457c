package core

import "tagalong/internal/node/state"

// snapshotCause names, for the metrics, why a link can't be sent steps.
func (k *link) snapshotCause() string {
	kind := "seat"
	if k.valuesOnly {
		kind = "copy"
	} else if k.isCopy() {
		kind = "site"
	}
	switch {
	case k.base == state.Position{}:
		return "new_" + kind
	case !k.isCopy() && k.base.Ballot.Owner == k.voter.Node:
		return "former_owner"
	}
	return "lagging_" + kind
}

// countCopied counts a piece, and its snapshot too if it is the first.
func (t *Table) countCopied(cause string, first bool, tr *transfer) {
	count, bytes := uint64(0), uint64(sizeOf(tr.slice))
	if first {
		count = 1
	}
	for _, ch := range tr.piece.Changes {
		bytes += uint64(copiedBytes(ch))
	}
	t.BytesCopied += bytes
	t.Snapshots.Add(cause, count, bytes)
}
