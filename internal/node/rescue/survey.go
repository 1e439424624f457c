// Package rescue reads a cluster's groups from its stopped nodes' stores, which may be from different moments.
//
// No node can start from those, since each has forgotten votes that a later one relied on. But nothing votes here. Each group is taken
// from its latest replica, and whatever can't be shown to be whole is named. See journal/bugs/disks/accepted-loss-needs-one-instant.md.
package rescue

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"tagalong/internal/env"
	"tagalong/internal/node/catalog"
	"tagalong/internal/node/core"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// A Store is one node's. Only one is open at a time, and each is read twice.
type Store struct {
	Name string
	Read func(visit func(env.Reader)) error
}

// Cluster is what some stores hold.
type Cluster struct {
	catalog.Stored

	stores   []Store
	groups   map[state.Group]*group
	rootBorn uint64
	latest   int64 // that a group was written, in Unix milliseconds
}

// group is the latest sound replica so far, and all the voters that have one.
type group struct {
	store  int
	slot   state.Slot
	header state.Header
	voters []voter

	mail    state.Correspondence
	blob    []byte
	records map[state.Group]directory.Record // of the root or a shard
}

// voter tells apart the replicas of groups that have had one name.
type voter struct {
	id   state.VoterID
	born uint64
}

// Survey finds the latest catalog, and each group's latest replica.
func Survey(stores []Store) (*Cluster, error) {
	c := &Cluster{stores: stores, groups: map[state.Group]*group{}}
	for i, store := range stores {
		var foreign error
		if err := store.Read(func(disk env.Reader) { foreign = c.survey(i, disk) }); err != nil || foreign != nil {
			return nil, fmt.Errorf("%s: %w", store.Name, errors.Join(err, foreign))
		}
	}
	if c.Version == 0 {
		return nil, errors.New("none of these stores has been part of a cluster")
	}
	return c, nil
}

func (c *Cluster) survey(store int, disk env.Reader) error {
	if stored := catalog.ReadStored(disk); stored.Version > c.Version {
		c.Stored = stored
	}
	for name, v := range voters(disk) {
		if name == directory.Root && c.rootBorn != 0 && v.Header.Born != c.rootBorn {
			return errors.New("it is of another cluster than an earlier store")
		} else if name == directory.Root {
			c.rootBorn = v.Header.Born
		}
		if keys := v.Slot.In(disk); v.Header.Checksum == state.NoChecksum || state.Sum(keys) == v.Header.Checksum {
			c.take(name, store, v, keys)
		}
	}
	return nil
}

// voters gives those that hold a state. It reads them by pages, since a scan's visitor may not use the disk.
func voters(disk env.Reader) func(yield func(state.Group, *core.Voter) bool) {
	const page = 1024
	return func(yield func(state.Group, *core.Voter) bool) {
		for from, more := keyspace.Voter.Start(), true; more; {
			var found []core.Found
			more = false
			disk.Scan(from, keyspace.Voter.End(), func(key, value []byte) bool {
				if more = len(found) == page; more {
					from = bytes.Clone(key)
				} else if v := new(core.Voter); wire.Decode(bytes.Clone(value), v) == nil && v.Header.Exists() {
					found = append(found, core.Found{Name: state.Group(key[1:]), Voter: v})
				}
				return !more
			})
			for _, f := range found {
				if !yield(f.Name, f.Voter) {
					return
				}
			}
		}
	}
}

func (c *Cluster) take(name state.Group, store int, v *core.Voter, keys state.Keys) {
	g, known := c.groups[name]
	if !known {
		g = new(group)
		c.groups[name] = g
	}
	if g.voters = append(g.voters, voter{v.ID, v.Header.Born}); known && !precedes(&g.header, &v.Header) {
		return
	}
	g.store, g.slot, g.header = store, v.Slot, v.Header
	c.latest = max(c.latest, v.Header.WrittenAt.UnixMilli(), v.Header.Time)
	switch values := (state.Values{Keys: keys}); {
	case directory.Parent(name) == directory.Root:
		g.records = directory.Records(values)
	case name.Public().Function == directory.BlobFunction:
		blob, _ := values.Get("")
		g.blob = bytes.Clone(blob)
	case !name.System():
		g.mail = state.CorrespondenceOf(keys)
		g.mail.Deleted = v.Header.Deleted
	}
}

// precedes orders two replicas of one name. Positions say nothing across an accepted loss, where versions leap to the date.
func precedes(a, b *state.Header) bool {
	if a.Born != b.Born || a.History != b.History {
		return a.Version < b.Version
	}
	return a.Position.Less(b.Position)
}

// whole reports whether the replica has every write that was saved before the earliest store's moment. Each of those had reached
// a quorum of its config, so one of these voters. And a later config would have reached one of them too.
func (g *group) whole() bool {
	return g != nil && (g.header.Deleted || g.header.Config.Quorum(func(id state.VoterID) bool { return slices.Contains(g.voters, voter{id, g.header.Born}) }))
}

// Blob gives a piece of a module.
func (c *Cluster) Blob(name string) ([]byte, error) {
	if g := c.groups[state.Group(directory.BlobFunction+"/"+name)]; g != nil && g.blob != nil {
		return g.blob, nil
	}
	return nil, fmt.Errorf("no store has %s", name)
}

// record gives the directory's.
func (c *Cluster) record(name state.Group) (_ directory.Record, listed bool) {
	if shard := c.groups[directory.Parent(name)]; shard != nil {
		r, listed := shard.records[name]
		return r, listed
	}
	return directory.Record{}, false
}

// DirectoryIsWhole reports whether the stores can name every group that was there before the earliest of them.
func (c *Cluster) DirectoryIsWhole() bool {
	root := c.groups[directory.Root]
	if !root.whole() {
		return false
	}
	for shard := range root.records {
		if !c.groups[shard].whole() {
			return false
		}
	}
	return true
}
