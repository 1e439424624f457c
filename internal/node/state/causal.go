package state

import "tagalong/internal/wire"

// What only causal groups hold is kept under streamKeys.
const (
	openKeys      = streamKeys + "\x00" // the rest of a stream's ID, whose first byte is zero
	endKeys       = streamKeys + "e"    // a stream's ID
	stallKeys     = streamKeys + "f"    // the same
	resentKeys    = streamKeys + "k"    // the same
	lineageKey    = streamKeys + "l"
	migrationKeys = streamKeys + "m" // a function's version
	postponedKey  = streamKeys + "p"
	refusalKeys   = streamKeys + "r" // a stream's ID
	formerKeys    = streamKeys + "v" // a function's version, and then a value's key
	resendsKey    = streamKeys + "w"
	// retained.go has "x" to "z".
)

// wellFormedCausal is wellFormed for those keys.
func wellFormedCausal(key string, value []byte) bool {
	switch key[:min(len(openKeys), len(key))] {
	case openKeys:
		s, ok := decodeStream(value)
		return ok && key == streamKeys+bigEndian(s.ID) && len(s.Holders) > 0
	case endKeys:
		var end ending
		return wire.Decode(value, &end) == nil && key == endKey(end.Stream)
	case stallKeys:
		var s Stall
		return wire.Decode(value, &s) == nil && key == stallKey(s.Stream) && s.Attempts > 0
	case resentKeys:
		return len(key) == len(resentKeys)+8 && len(value) == 8
	case lineageKey:
		return wire.Decode(value, new(restored)) == nil
	case migrationKeys:
		var m migration
		return wire.Decode(value, &m) == nil && key == m.key()
	case postponedKey:
		return wire.Decode(value, new(Postponement)) == nil && key == postponedKey
	case refusalKeys:
		return wire.Decode(value, new(refusals)) == nil && len(key) == len(refusalsKey(0))
	case resendsKey:
		return wire.Decode(value, new(resends)) == nil && key == resendsKey
	case retentionKey, retainedKeys, retainedAgeKeys:
		return wellFormedRetained(key, value)
	case formerKeys:
		former := key[min(len(formerKeys)+8, len(key)):]
		return former != "" && former[:1] == valueKeys && wellFormed(former, value)
	}
	return false
}
