package state

import (
	"slices"
	"strings"

	"tagalong/internal/node/mutant"
)

// Reckoning works out the checksum that a slot would have after some changes, without making them.
type Reckoning struct {
	store   *Store
	slot    Slot
	changes []Change
}

// Reckon begins a reckoning. A store has one at a time.
func (s *Store) Reckon(slot Slot) *Reckoning {
	s.reckoning = Reckoning{s, slot, s.reckoning.changes[:0]}
	return &s.reckoning
}

// Apply counts a batch's changes.
func (r *Reckoning) Apply(batch Batch) {
	for ch := range batch.All() {
		r.changes = append(r.changes, ch)
	}
}

// Leads reports whether the changes lead from the slot's checksum to another. It ends the reckoning.
func (r *Reckoning) Leads(from, to Checksum) bool {
	const keptChanges = 1024
	leads := r.after(from, false) == to || r.after(from, true) == to
	if clear(r.changes); cap(r.changes) > keptChanges {
		r.changes = nil
	}
	return leads
}

// after gives what the changes make of the slot's checksum.
// Unless it is thorough it spares some reads, and is right only if each request record that is set is new.
func (r *Reckoning) after(sum Checksum, thorough bool) Checksum {
	slices.SortStableFunc(r.changes, func(a, b Change) int { return strings.Compare(a.Key, b.Key) })
	var forgotten []string
	for i, ch := range r.changes {
		if i+1 < len(r.changes) && r.changes[i+1].Key == ch.Key && (thorough || !mutant.On("a value changes once in an update")) {
			continue
		}
		if ch.Deleted && ch.Key >= timedKeys {
			forgotten = append(forgotten, ch.Key)
		} else if ch.Deleted || ch.Key < namedKeys || thorough {
			if old, ok := r.store.Get(r.slot, ch.Key); ok {
				sum.Remove(ch.Key, old)
			}
		}
		if !ch.Deleted {
			sum.Add(ch.Key, ch.Value)
		}
	}
	if len(forgotten) > 0 {
		sum.Rest -= r.sumOf(forgotten)
	}
	return sum
}

// sumOf adds up the hashes of some keys that are in order, and lie close together. One scan reads them all, for the price of a few reads.
func (r *Reckoning) sumOf(keys []string) (sum uint32) {
	r.store.Scan(r.slot, keys[0], keys[len(keys)-1]+"\x00", func(key, value []byte) bool {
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
