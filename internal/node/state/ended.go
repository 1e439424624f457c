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
