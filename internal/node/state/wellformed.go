package state

import (
	"strings"

	"tagalong/internal/wire"
)

// wellFormed reports whether a key and its value are as this package writes them. Stored records are decoded
// without a way to fail, so all that comes from another node or from an archive is checked on its way in.
func wellFormed(key string, value []byte) bool {
	switch key[:min(1, len(key))] {
	case valueKeys:
		return wellFormedValue(value)
	case inboxKeys:
		return wire.Decode(value, new(receipt)) == nil
	case sentKeys:
		return wire.Decode(value, new(channel)) == nil
	case ledgerKey:
		return wire.Decode(value, new(ledger)) == nil && key == ledgerKey
	case namedKeys, timedKeys:
		_, ok := decodeRecord(value)
		return ok && RequestID(key).valid()
	case dueKeys:
		due := key[min(len(dueKeys)+8, len(key)):]
		return due == ledgerKey || due == importKey || strings.HasPrefix(due, tombstoneKeys) || due != "" && strings.Contains(valueKeys+timerKeys+sentKeys, due[:1])
	case timerKeys:
		var t Timer
		return wire.Decode(value, &t) == nil && key == timerKeys+t.Name
	case outboxKeys, failedKeys:
		var l OutboxMessage
		return wire.Decode(value, &l) == nil && l.To != "" && key == l.key(key[:1]) && (l.Failure != nil || key[:1] == outboxKeys)
	case keptKeys, keptRequestKeys:
		return wellFormedKept(key, value)
	case holdKey:
		return wellFormedImport(key, value)
	case moveKeys:
		return wire.Decode(value, new(Move)) == nil
	case streamKeys:
		return wellFormedCausal(key, value)
	}
	return true // of a kind that needs no decoding, or from a later release
}
