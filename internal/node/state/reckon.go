package state

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"tagalong/internal/node/mutant"
)

// Reckoning works out the checksum that a slot would have after some changes, without making them.
type Reckoning struct {
	Checksum
	store    *Store
	slot     Slot
	thorough bool
	changed  map[string]uint32 // each key's share of the sum, if thorough
}

// Reckon begins from a slot's checksum. Unless it is thorough it spares some reads, and is right only if no key changes twice and each request record is new.
func (s *Store) Reckon(slot Slot, sum Checksum, thorough bool) Reckoning {
	r := Reckoning{Checksum: sum, store: s, slot: slot, thorough: thorough}
	if s.reckoned = s.reckoned[:0]; thorough {
		r.changed = map[string]uint32{}
	}
	return r
}

// Apply counts a batch's changes.
func (r *Reckoning) Apply(batch Batch) {
	for ch := range batch.All() {
		key := xxhash.Sum64String(ch.Key)
		if !r.thorough && ch.Key < EndOfValues {
			r.store.reckoned = append(r.store.reckoned, key)
		}
		was, changed := r.changed[ch.Key]
		if !changed && (r.thorough || ch.Deleted || ch.Key < namedKeys) {
			if old, ok := r.store.Get(r.slot, ch.Key); ok {
				was = mix(key, xxhash.Sum64(old))
			}
		}
		var is uint32
		if !ch.Deleted {
			is = mix(key, xxhash.Sum64(ch.Value))
		}
		if *r.part(ch.Key < EndOfValues) += is - was; r.thorough {
			r.changed[ch.Key] = is
		}
	}
}

// ValuesAreRight reports whether the sum of the values is right, whatever the changes were. It ends the reckoning.
func (r *Reckoning) ValuesAreRight() bool {
	keys := r.store.reckoned
	slices.Sort(keys)
	return len(slices.Compact(keys)) == len(keys) || mutant.On("a value changes once in an update")
}
