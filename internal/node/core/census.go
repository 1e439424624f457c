package core

import (
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
)

// A replica's keys are checked against its record, and all the records against the census. Without that a record that is missing,
// or stale together with its keys, would take back a promise or a vote unnoticed.

// checkCensus reads every record once, at the start. A disk of format 2 gets its sum here.
func (t *Table) checkCensus() {
	var sum uint32
	for _, space := range []keyspace.Space{keyspace.Voter, keyspace.Tombstone} {
		t.WholeDisk().Scan(space.Start(), space.End(), func(key, value []byte) bool {
			sum += state.Hash(key, value)
			return true
		})
	}
	if !t.Store.Summed {
		t.Store.Records, t.Store.Summed = sum, true
	}
	if sum != t.Store.Records && !mutant.On("census isn't checked") {
		t.Guard.Condemn("the records of this node's replicas don't match their checksum")
	}
}

// rehash follows a change to the voter's record.
func (r *Replica) rehash(hash uint32) {
	r.table.Store.Records += hash - r.hash
	r.hash = hash
}
