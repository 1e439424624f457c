package sim

import (
	"tagalong/internal/node/core"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// forgetChecksums leaves a stopped disk's replicas as the first release stored them.
func (d *disk) forgetChecksums() {
	var census state.Census
	stored, _ := d.Get(keyspace.Census.Start())
	if wire.Decode(stored, &census) != nil {
		return
	}
	for _, key := range d.keysUnder(keyspace.Voter.Start()) {
		var voter core.Voter
		old, _ := d.keys.Get(key)
		if wire.Decode(old, &voter) != nil || state.Sum(voter.Slot.In(d)) != voter.Header.Checksum {
			continue
		}
		voter.Header.Checksum = state.NoChecksum
		record := wire.Encode(&voter)
		census.Records += state.Hash([]byte(key), record) - state.Hash([]byte(key), old)
		d.keys.Set(key, record)
	}
	d.keys.Set(string(keyspace.Census.Start()), wire.Encode(&census))
}

// cutPowerAndChecksums is a power cut after which every checksum is provisional.
func (n *nemesis) cutPowerAndChecksums(m *machine) func() {
	start := faults["power cut"](n, m)
	for _, m := range n.machines {
		m.disk.forgetChecksums()
	}
	return start
}
