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
type harm func(w *world, d, old *disk, key string)

var harms = map[string]harm{
	"missing": func(_ *world, d, _ *disk, key string) { d.keys.Delete(key) },
	"altered": func(w *world, d, _ *disk, key string) {
		value, _ := d.keys.Get(key)
		if value = bytes.Clone(value); len(value) == 0 {
			value = []byte{0}
		}
		value[w.rand.IntN(len(value))] ^= 1 << w.rand.IntN(8)
		d.keys.Set(key, value)
	},
	"stale": func(_ *world, d, old *disk, key string) {
		if value, ok := old.keys.Get(key); ok {
			d.keys.Set(key, value)
		} else {
			d.keys.Delete(key)
		}
	},
}

var harmNames = slices.Sorted(maps.Keys(harms))

// keysUnder lists a disk's keys that begin with a prefix.
func (d *disk) keysUnder(prefix []byte) (keys []string) {
	d.keys.Ascend(string(prefix), func(key string, _ []byte) bool {
		within := bytes.HasPrefix([]byte(key), prefix)
		if within {
			keys = append(keys, key)
		}
		return within
	})
	return keys
}

func slotPrefix(slot state.Slot) []byte { return keyspace.Data.Numbered(uint64(slot), "") }

// damage spoils some keys of a machine's replicas and copies, or their records, or both.
func (n *nemesis) damage(m *machine) func() {
	if n.damaged != nil {
		return nil
	}
	m.crash()
	d, old := m.disk.afterCrash(0), pick(n.rand, n.copies[m]...)
	values, records := d.keysUnder(keyspace.Data.Start()), slices.Concat(d.keysUnder(keyspace.Voter.Start()), d.keysUnder(keyspace.Tombstone.Start()))
	g := pick(n.rand, n.groups...)
	if voter := d.voterOf(g.Group); voter != nil && n.chance(0.7) {
		values, records = d.keysUnder(slotPrefix(voter.Slot)), []string{string(keyspace.Voter.Key(g.String()))}
	}
	keys := pick(n.rand, values, values, values, records, slices.Concat(values, records))
	if len(keys) > 0 && n.chance(0.7) {
		keys = []string{pick(n.rand, keys...)}
	}
	how := pick(n.rand, harmNames...)
	for _, key := range keys {
		n.tracef(m.Name, "key %q is %s", key, how)
		harms[how](n.world, d, old, key)
	}
	return n.loseDisk(m, d)
}
