package sim

import (
	"tagalong/internal/node/core"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// ForgetChecksums leaves a stopped disk's replicas as the first release stored them.
func (d *Disk) ForgetChecksums() {
	var census state.Census
	stored, _ := d.Get(keyspace.Census.Start())
	if wire.Decode(stored, &census) != nil {
		return
	}
	for _, key := range d.KeysUnder(keyspace.Voter.Start()) {
		var voter core.Voter
		old, _ := d.Keys.Get(key)
		if wire.Decode(old, &voter) != nil || state.Sum(voter.Slot.In(d)) != voter.Header.Checksum {
			continue
		}
		voter.Header.Checksum = state.NoChecksum
		record := wire.Encode(&voter)
		census.Records += state.Hash([]byte(key), record) - state.Hash([]byte(key), old)
		d.Keys.Set(key, record)
	}
	d.Keys.Set(string(keyspace.Census.Start()), wire.Encode(&census))
}

// cutPowerAndChecksums is a power cut after which every checksum is provisional.
func (n *Nemesis) cutPowerAndChecksums(m *Machine) func() {
	start := Faults["power cut"](n, m)
	for _, m := range n.Machines {
		m.Disk.ForgetChecksums()
	}
	return start
}
