package state

import "strings"

// MayFree reports whether keys that have ended, and have yet to be removed, may take so many of a group's bytes.
// It doesn't count past a batch of them.
func MayFree(keys Keys, now, needed int64) bool {
	var due []string
	keys.Scan(dueKeys, dueEntry(now+1, ""), func(entry, _ []byte) bool {
		due = append(due, string(entry[len(dueKeys)+8:]))
		return len(due) < expiryBatch
	})
	var freed int64
	for _, key := range due {
		if stored, ok := keys.Get(key); ok && strings.HasPrefix(key, valueKeys) {
			if end, _ := splitValue(stored); end != 0 && end <= now {
				freed += int64(len(key) + len(stored))
			}
		}
	}
	return freed >= needed || freed > 0 && len(due) == expiryBatch
}

// MayEndBetween reports whether a key that has yet to be removed may end at one of two times, or between them.
// It doesn't look past a batch of what is due.
func MayEndBetween(keys Keys, from, to int64) (may bool) {
	looked := 0
	keys.Scan(dueEntry(from, ""), dueEntry(to+1, ""), func(entry, _ []byte) bool {
		looked++
		may = looked == expiryBatch || strings.HasPrefix(string(entry[len(dueKeys)+8:]), valueKeys)
		return !may
	})
	return may
}
