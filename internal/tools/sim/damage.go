package sim

import (
	"bytes"
	"maps"
	"slices"

	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/state"
)

// A damaged disk keeps its identity and its count of syncs, so no peer's stored count exposes it. Only its checksums can.

// harm spoils one key of a disk. Old is an earlier copy of that disk.
type harm func(w *World, d, old *Disk, key string)

var Harms = map[string]harm{
	"missing": func(_ *World, d, _ *Disk, key string) { d.Keys.Delete(key) },
	"altered": func(w *World, d, _ *Disk, key string) {
		value, _ := d.Keys.Get(key)
		if value = bytes.Clone(value); len(value) == 0 {
			value = []byte{0}
		}
		value[w.Rand.IntN(len(value))] ^= 1 << w.Rand.IntN(8)
		d.Keys.Set(key, value)
	},
	"stale": func(_ *World, d, old *Disk, key string) {
		if value, ok := old.Keys.Get(key); ok {
			d.Keys.Set(key, value)
		} else {
			d.Keys.Delete(key)
		}
	},
}

var harmNames = slices.Sorted(maps.Keys(Harms))

// KeysUnder lists a disk's keys that begin with a prefix.
func (d *Disk) KeysUnder(prefix []byte) (keys []string) {
	d.Keys.Ascend(string(prefix), func(key string, _ []byte) bool {
		within := bytes.HasPrefix([]byte(key), prefix)
		if within {
			keys = append(keys, key)
		}
		return within
	})
	return keys
}

func SlotPrefix(slot state.Slot) []byte { return keyspace.Data.Numbered(uint64(slot), "") }

// damage spoils some keys of a machine's replicas and copies, or their records, or both.
func (n *Nemesis) damage(m *Machine) func() {
	if n.damaged != nil {
		return nil
	}
	m.Crash()
	d, old := m.Disk.AfterCrash(0), Pick(n.Rand, n.copies[m]...)
	values, records := d.KeysUnder(keyspace.Data.Start()), slices.Concat(d.KeysUnder(keyspace.Voter.Start()), d.KeysUnder(keyspace.Tombstone.Start()))
	g := Pick(n.Rand, n.Groups...)
	if voter := d.VoterOf(g.Group); voter != nil && n.Chance(0.7) {
		values, records = d.KeysUnder(SlotPrefix(voter.Slot)), []string{string(keyspace.Voter.Key(g.String()))}
	}
	keys := Pick(n.Rand, values, values, values, records, slices.Concat(values, records))
	if len(keys) > 0 && n.Chance(0.7) {
		keys = []string{Pick(n.Rand, keys...)}
	}
	how := Pick(n.Rand, harmNames...)
	for _, key := range keys {
		n.Tracef(m.Name, "key %q is %s", key, how)
		Harms[how](n.World, d, old, key)
	}
	return n.LoseDisk(m, d)
}
