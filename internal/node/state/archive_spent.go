package state

import (
	"tagalong/internal/node/mutant"
)

// Only a later write makes a group forget. So a quiet one would put its last results into every backup, though they may show a player who has been erased.

// spentRecords are those whose IDs are dated by a time, and that were stored by an Age. With no time they are none.
type spentRecords struct{ dated, stored int64 }

func (s spentRecords) include(key, value []byte) bool {
	if at, timed := RequestID(key).time(); s.dated == 0 || !timed || at > s.dated {
		return false
	}
	record, ok := decodeRecord(value)
	return ok && record.Age <= s.stored
}

// LeaveOutSpent has an archive forget the records that its group may, which has reached an Age.
// A new owner counts that from the last write on, so it also takes the time since then, or zero if that is unknown.
func (a *Archive) LeaveOutSpent(h *Header, keys Keys, now, age, quiet int64) {
	r, spent := &h.Requests, spentRecords{now - keepAtLeast, age - keepAtLeast}
	if quiet >= keepAtLeast {
		spent.stored = max(spent.stored, r.Age)
	}
	if r.Newest == 0 || r.Oldest > spent.dated {
		return
	}
	a.spent.stored = spent.stored
	keys.Scan(timedKeys, timedKeys+bigEndian(uint64(spent.dated+1) << 16)[:6], func(key, value []byte) bool {
		if spent.include(key, value) {
			at, _ := RequestID(key).time()
			a.spent.dated = max(at, 1)
		}
		return true
	})
	a.Horizon = max(a.Horizon, mutant.Zero("an archive drops records and keeps its horizon", a.spent.dated))
}
