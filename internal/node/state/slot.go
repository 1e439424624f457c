package state

import (
	"tagalong/internal/env"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/wire"
)

// Keys reads a group's keys. The slices it gives are valid until its next use.
type Keys interface {
	Get(key string) ([]byte, bool)
	// Scan visits from <= key < to in order, until visit returns false. Visit must not use the Keys.
	Scan(from, to string, visit func(key, value []byte) bool)
}

// Slot is the part of a disk that holds one replica's keys. A snapshot fills a new slot, so that one write installs it.
type Slot uint64

// In gives the slot's keys on a disk or in a snapshot of one.
func (s Slot) In(disk env.Reader) Keys { return &slotKeys{slot: s, disk: disk} }

func (s Slot) appendKey(buf []byte, key string) []byte {
	return keyspace.Data.AppendNumbered(buf, uint64(s), key)
}

type slotKeys struct {
	slot    Slot
	disk    env.Reader
	scratch [40]byte // spares a usual read an allocation
}

func (k *slotKeys) Get(key string) ([]byte, bool) {
	return k.disk.Get(k.slot.appendKey(k.scratch[:0], key))
}

func (k *slotKeys) Scan(from, to string, visit func(key, value []byte) bool) {
	if from >= to {
		return
	}
	first := k.slot.appendKey(k.scratch[:0], from)
	k.disk.Scan(first, k.slot.appendKey(first[len(first):], to), func(key, value []byte) bool {
		_, name := keyspace.Split(key)
		return visit(name, value)
	})
}

// Store is one lane's way to a disk's slots.
type Store struct {
	Observer Observer // may be nil

	Census      // of the whole disk as of the last Save, with this lane's changes since
	disk        env.Disk
	saved       Census
	stored      *storedCensus
	lane, lanes uint64

	key, end, record []byte                       // scratch
	visit            func(key, value []byte) bool // of the Scan under way
	visitName        func(key, value []byte) bool

	reckoning Reckoning

	inherited Slot            // the last slot that an earlier run filled
	checked   map[Slot]uint64 // a bit for each of those
}

// OpenStore discards the snapshots that the last run had only begun to receive.
func OpenStore(disk env.Disk) *Store {
	s := &Store{Census: Census{Summed: true}, disk: disk, checked: map[Slot]uint64{}}
	s.visitName = func(key, value []byte) bool { return s.visit(key[env.SlotPrefixBytes:], value) }
	if value, ok := disk.Get(keyspace.Census.Start()); ok {
		wire.MustDecode(value, &s.Census)
	}
	s.saved, s.inherited = s.Census, Slot(s.Slots)
	s.stored, s.lanes = &storedCensus{Census: s.Census}, 1
	var partial []Slot
	disk.Scan(keyspace.Partial.Start(), keyspace.Partial.End(), func(key, _ []byte) bool {
		slot, _ := keyspace.Split(key)
		partial = append(partial, Slot(slot))
		return true
	})
	for _, slot := range partial {
		s.Drop(slot)
		s.SetPartial(slot, false)
	}
	return s
}

// Keys is slot.In for the store's own disk.
func (s *Store) Keys(slot Slot) Keys { return slot.In(s.disk) }

// Get is that of a slot's Keys, without allocating them.
func (s *Store) Get(slot Slot, key string) ([]byte, bool) {
	s.key = slot.appendKey(s.key[:0], key)
	return s.disk.Get(s.key)
}

// Scan is that of a slot's Keys, without allocating them.
func (s *Store) Scan(slot Slot, from, to string, visit func(key, value []byte) bool) {
	if from < to {
		s.key, s.end, s.visit = slot.appendKey(s.key[:0], from), slot.appendKey(s.end[:0], to), visit
		s.disk.Scan(s.key, s.end, s.visitName)
		s.visit = nil
	}
}

// Checked reports whether this run has filled the slot, or has found it to be sound.
func (s *Store) Checked(slot Slot) bool {
	return slot > s.inherited || s.checked[slot/64]>>(slot%64)&1 != 0
}

// SetChecked records that a slot is sound.
func (s *Store) SetChecked(slot Slot) { s.checked[slot/64] |= 1 << (slot % 64) }

// SetPartial says whether a restart should drop the slot.
func (s *Store) SetPartial(slot Slot, partial bool) {
	if key := keyspace.Partial.Numbered(uint64(slot), ""); partial {
		s.disk.Set(key, nil)
	} else {
		s.disk.Delete(key)
	}
}

// Apply makes changes in a slot.
func (s *Store) Apply(slot Slot, changes []Change) {
	for _, ch := range changes {
		s.apply(slot, ch)
	}
}

// ApplyBatch is Apply for encoded changes.
func (s *Store) ApplyBatch(slot Slot, batch Batch) {
	for ch := range batch.All() {
		s.apply(slot, ch)
	}
}

func (s *Store) apply(slot Slot, ch Change) {
	if s.Observer != nil {
		s.Observer.Changing(slot, ch)
	}
	s.key = slot.appendKey(s.key[:0], ch.Key)
	if ch.Deleted {
		s.disk.Delete(s.key)
	} else {
		s.disk.Set(s.key, ch.Value)
	}
}

// Drop deletes a slot's keys.
func (s *Store) Drop(slot Slot) {
	if s.Observer != nil {
		s.Observer.Dropping(slot)
	}
	s.key, s.end = slot.appendKey(s.key[:0], ""), slot.appendKey(s.end[:0], EndOfKeys)
	s.disk.DeleteRange(s.key, s.end)
}
