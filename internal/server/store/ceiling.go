package store

import (
	"bytes"

	"tagalong/internal/env"
)

// A busy group looks up nearly every request ID, in vain, since its calls come a little out of order. Those IDs are
// later than any that Pebble holds, so one look for Pebble's last record of the slot spares all the others.

// busyKeys is how many keys of the newest layer make a slot busy.
const busyKeys = 16

// ceilings hold for as long as the view keeps its layers. Nil is below every key.
type ceilings map[family][]byte

// aboveStored reports whether a key is known to be a request record that Pebble lacks.
func (v *view) aboveStored(key []byte) bool {
	if v.ceilings == nil || !inSlot(key) || key[prefixBytes] < env.FirstRecordKind || key[prefixBytes] == 0xff {
		return false
	}
	f := familyOf(key)
	ceiling, known := v.ceilings[f]
	if !known {
		if v.layers[0].keysOf(f) < busyKeys {
			return false
		}
		slot := key[:prefixBytes:prefixBytes]
		if v.iter.SetBounds(append(slot, env.FirstRecordKind), append(slot, 0xff)); v.iter.Last() {
			ceiling = bytes.Clone(v.iter.Key())
		}
		v.check(v.iter.Error())
		v.ceilings[f] = ceiling
	}
	return string(key) > string(ceiling)
}
