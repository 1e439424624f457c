package state

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"tagalong/internal/node/mutant"
)

// Reckoning works out the checksum that a slot would have after some changes, without making them.
type Reckoning struct {
	Checksum
	store     *Store
	slot      Slot
	thorough  bool
	changed   map[string]uint32 // each key's share of the sum
	forgotten []string          // the records that a batch deletes
}

// Reckon begins from a slot's checksum, and ends the last reckoning.
// Unless it is thorough it spares some reads, and is right only if each request record that is set is new, and stays.
func (s *Store) Reckon(slot Slot, sum Checksum, thorough bool) *Reckoning {
	const fewKeys = 64 // a larger map is slow to clear for ever after
	r := &s.reckoning
	if r.changed == nil || len(r.changed) > fewKeys {
		r.changed = map[string]uint32{}
	}
	clear(r.changed)
	r.Checksum, r.store, r.slot, r.thorough = sum, s, slot, thorough
	return r
}

// Apply counts a batch's changes.
func (r *Reckoning) Apply(batch Batch) {
	for ch := range batch.All() {
		key, is := xxhash.Sum64String(ch.Key), uint32(0)
		if !ch.Deleted {
			is = mix(key, xxhash.Sum64(ch.Value))
		}
		was, changed := r.changed[ch.Key]
		exact := r.thorough || ch.Key < namedKeys
		switch {
		case changed:
		case ch.Deleted && ch.Key >= timedKeys:
			r.forgotten = append(r.forgotten, ch.Key)
		case ch.Deleted || exact:
			if old, ok := r.store.Get(r.slot, ch.Key); ok {
				was = mix(key, xxhash.Sum64(old))
			}
		}
		if *r.part(ch.Key < EndOfValues) += is - was; exact && (r.thorough || !mutant.On("a value changes once in an update")) {
			r.changed[ch.Key] = is
		}
	}
	if len(r.forgotten) > 0 {
		r.Rest -= r.store.sumOf(r.slot, r.forgotten)
		r.forgotten = slices.Delete(r.forgotten, 0, len(r.forgotten))
	}
}

// sumOf adds up the hashes of some keys that lie close together. One scan reads them all, for the price of a few reads.
func (s *Store) sumOf(slot Slot, keys []string) (sum uint32) {
	slices.Sort(keys)
	s.Scan(slot, keys[0], keys[len(keys)-1]+"\x00", func(key, value []byte) bool {
		for keys[0] < string(key) {
			keys = keys[1:]
		}
		if keys[0] == string(key) {
			sum += Hash(key, value)
		}
		return true
	})
	return sum
}
