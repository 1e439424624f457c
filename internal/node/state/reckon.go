package state

import "github.com/cespare/xxhash/v2"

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
	if thorough {
		r.changed = map[string]uint32{}
	}
	return r
}

// Apply counts a batch's changes.
func (r *Reckoning) Apply(batch Batch) {
	for ch := range batch.All() {
		was, changed := r.changed[ch.Key]
		if !changed && (r.thorough || ch.Deleted || ch.Key < namedKeys) {
			if old, ok := r.store.Get(r.slot, ch.Key); ok {
				was = mix(xxhash.Sum64String(ch.Key), xxhash.Sum64(old))
			}
		}
		var is uint32
		if !ch.Deleted {
			is = mix(xxhash.Sum64String(ch.Key), xxhash.Sum64(ch.Value))
		}
		if *r.part(ch.Key < EndOfValues) += is - was; r.thorough {
			r.changed[ch.Key] = is
		}
	}
}
