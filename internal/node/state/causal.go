package state

import "tagalong/internal/wire"

// What only causal groups hold is kept under streamKeys.
const (
	openKeys     = streamKeys + "\x00" // the rest of a stream's ID, whose first byte is zero
	endKeys      = streamKeys + "e"    // a stream's ID
	stallKeys    = streamKeys + "f"    // the same
	lineageKey   = streamKeys + "l"
	postponedKey = streamKeys + "p"
	refusalKeys  = streamKeys + "r" // a stream's ID
	// sheet.go has "h", "i", "s" and "t". Earlier releases stored what only their merge read under "k" and "m", and from this on.
	retainedKeys = streamKeys + "v"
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
	case barriersKey, tombstoneKeys, mergedKeys, recentKeys:
		return wellFormedStamped(key, value)
	case lineageKey:
		return wire.Decode(value, new(restored)) == nil
	case postponedKey:
		return wire.Decode(value, new(postponement)) == nil && key == postponedKey
	case refusalKeys:
		return wire.Decode(value, new(refusals)) == nil && len(key) == len(refusalKeys)+8
	}
	return true
}
