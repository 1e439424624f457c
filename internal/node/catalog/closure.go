package catalog

import (
	"slices"

	"tagalong/internal/call"
)

// A closed function takes nothing from callers: no call, no message and no operator's change. Each step of a restore says which are closed.
//
// Entries and owners go by their own copies, and no closure waits for a node that is out. So it holds for a group only once the group has
// stored a barrier, which keeps any owner with an older copy from serving it. See journal/decisions/messages-and-backups/closing-for-a-restore.md.

// ClosedFunctions lists them by name.
func (k *Catalog) ClosedFunctions() []string { return k.restoreStep.Closed }

// ClosureOf gives the answer to a closed function's callers, and nil for an open one.
func (k *Catalog) ClosureOf(function string) *call.Error {
	if _, closed := slices.BinarySearch(k.restoreStep.Closed, function); !closed {
		return nil
	}
	return call.Errorf(call.NoQuorum, "%q is closed until a restore has ended", function)
}

// LastClosure says whether a function is closed, and since when it has been as it is, in Unix milliseconds. That is zero if no restore has dated it.
func (k *Catalog) LastClosure(function string) (closed bool, since int64) {
	return slices.Contains(k.restoreStep.Closed, function), k.restoreStep.Since[function]
}
