package lane

import (
	"fmt"
	"unsafe"

	"tagalong/internal/env"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
)

// ownKeys hides the keys of other lanes' groups, so that each part of a lane may take the disk for its own.
type ownKeys struct {
	reader env.Reader
	lane   *turn.Agenda
}

// owns is true of a key that is named for no group.
func (o ownKeys) owns(key []byte) (own, named bool) {
	group, named := keyspace.GroupOf(key)
	return !named || o.lane.Has(state.Group(unsafe.String(unsafe.SliceData(group), len(group))).Bucket()), named
}

func (o ownKeys) Get(key []byte) ([]byte, bool) {
	if own, _ := o.owns(key); !own {
		return nil, false
	}
	return o.reader.Get(key)
}

func (o ownKeys) Scan(from, to []byte, visit func(key, value []byte) bool) {
	if keyspace.Space(from[0]) == keyspace.Data { // which spares a call an allocation
		o.reader.Scan(from, to, visit)
		return
	}
	o.reader.Scan(from, to, func(key, value []byte) bool {
		own, _ := o.owns(key)
		return !own || visit(key, value)
	})
}

// ownDisk also stops the node before two lanes could write one key.
type ownDisk struct {
	ownKeys
	disk env.Disk
}

func (d *ownDisk) beforeWrite(key []byte) {
	d.lane.Stir()
	own, named := d.owns(key)
	if space := keyspace.Space(key[0]); !own || !named && space != keyspace.Data && space != keyspace.Partial && d.lane.Detached() {
		panic(fmt.Sprintf("lane %d may not write the key %q", d.lane.Lane, key))
	}
}

func (d *ownDisk) Set(key, value []byte) {
	d.beforeWrite(key)
	d.disk.Set(key, value)
}

func (d *ownDisk) Delete(key []byte) {
	d.beforeWrite(key)
	d.disk.Delete(key)
}

func (d *ownDisk) DeleteRange(from, to []byte) {
	d.beforeWrite(from)
	d.disk.DeleteRange(from, to)
}

func (d *ownDisk) Sync(func()) { panic("only the node syncs") }

func (d *ownDisk) Snapshot() env.Snapshot {
	whole := d.disk.Snapshot()
	return ownSnapshot{ownKeys{whole, d.lane}, whole}
}

type ownSnapshot struct {
	ownKeys
	whole env.Snapshot
}

func (s ownSnapshot) Close() { s.whole.Close() }

func (s ownSnapshot) Crowded() bool { return s.whole.Crowded() }
