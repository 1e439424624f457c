package core

import (
	"slices"

	"tagalong/internal/node/state"
)

// An outsized piece holds a value of megabytes. Its owner keeps it until it is taken, and it is in memory several times on its way.
type outsized struct {
	group            state.Group
	voter            state.VoterID
	transfer, number uint64
	bytes            int64
}

func (r *Replica) noteSize(k *link) {
	if p, bytes := k.transfer.piece, k.transfer.size(); bytes > 2*pieceBytes {
		r.table.outsizedBytes()
		r.table.outsized = append(r.table.outsized, outsized{r.Group, k.voter, p.Transfer, p.Number, int64(bytes)})
	}
}

// outsizedBytes sums the pieces that are still on their way, and forgets the others.
func (t *Table) outsizedBytes() (bytes int64) {
	t.outsized = slices.DeleteFunc(t.outsized, func(o outsized) bool {
		r := t.resident.get(o.group)
		if r == nil || r.lead == nil {
			return true
		}
		tr := r.lead.link(o.voter).transfer
		if tr == nil || tr.piece.Transfer != o.transfer || tr.piece.Number != o.number {
			return true
		}
		bytes += o.bytes
		return false
	})
	return bytes
}

// copyMustWait reports whether a copy needs a snapshot that may be outsized, while others fill their share of the node.
func (r *Replica) copyMustWait(k *link) bool {
	if !r.large() || r.table.outsizedBytes() <= r.table.budget/4/int64(r.table.Lanes) {
		return false
	}
	_, bySteps := r.stepsBetween(k.base, r.lead.committed.Base)
	return !bySteps
}
