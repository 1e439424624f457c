package state

import (
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// Census counts what a disk holds, so that a start needs no scan.
type Census struct {
	Slots         uint64
	Voters, Owned int64
	// Records is the sum of the hashes of all voter records and tombstones. Each voter's header has the checksum of its keys,
	// so this one number stands for all that the disk has voted for. Disk format 2 lacks it.
	Records uint32
	Summed  bool
}

// Code implements wire.Value.
func (n *Census) Code(c *wire.Coder) {
	wire.Uint(c, &n.Slots)
	wire.Int(c, &n.Voters)
	wire.Int(c, &n.Owned)
	if n.Summed = !c.AtEnd(); n.Summed {
		wire.Fixed32(c, &n.Records)
	}
}

// take adds one lane's changes.
func (n *Census) take(was, is *Census) {
	n.Slots, n.Summed = max(n.Slots, is.Slots), n.Summed || is.Summed
	n.Voters, n.Owned, n.Records = n.Voters+is.Voters-was.Voters, n.Owned+is.Owned-was.Owned, n.Records+is.Records-was.Records
}

// storedCensus is the census as the disk has it, and the lanes that change it.
type storedCensus struct {
	Census
	stores []*Store
}

// Join makes a new Store the next of so many on one disk.
func (s *Store) Join(first *Store, lanes int) {
	s.stored, s.lane, s.lanes = first.stored, uint64(len(first.stored.stores)), uint64(lanes)
	s.stored.stores = append(s.stored.stores, s)
}

// Save stores the census. It ends each turn, while no other lane runs.
func (s *Store) Save() {
	if s.saved != s.Census {
		s.stored.take(&s.saved, &s.Census)
		c := wire.Writing(s.record[:0])
		s.stored.Code(&c)
		s.key, s.record = keyspace.Census.AppendKey(s.key[:0], ""), c.Written()
		s.disk.Set(s.key, s.record)
	}
	s.Census, s.saved = s.stored.Census, s.stored.Census
}

// Total is the census with the changes of all lanes that have joined. No other may be running.
func (s *Store) Total() Census {
	total := s.stored.Census
	for _, each := range s.stored.stores {
		total.take(&each.saved, &each.Census)
	}
	return total
}

// NewSlot gives an empty slot, whose number no other lane would choose.
func (s *Store) NewSlot() Slot {
	for s.Slots++; s.Slots%s.lanes != s.lane && !mutant.On("two lanes take one slot"); {
		s.Slots++
	}
	return Slot(s.Slots)
}
