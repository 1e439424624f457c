package sim

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"

	"tagalong/internal/env"
)

// reader is an env.Reader that holds its user to the contract: what it lends is overwritten by its next use.
type reader struct {
	keys     *btree.Map[string, []byte]
	lent     []byte
	scanning bool
	reads    int64 // of keys
}

func (r *reader) use() {
	if r.keys == nil || r.scanning {
		panic("a snapshot was used after Close, or a disk during its own Scan")
	}
	r.spoil()
}

func (r *reader) spoil() {
	clear(r.lent)
	r.lent = r.lent[:0]
}

func (r *reader) Get(key []byte) ([]byte, bool) {
	value, ok := r.keys.Get(string(key))
	r.use()
	r.reads++
	r.lent = append(r.lent, value...)
	return slices.Clip(r.lent), ok
}

func (r *reader) Scan(from, to []byte, visit func(key, value []byte) bool) {
	first, end := string(from), string(to)
	r.use()
	r.scanning = true
	r.keys.Ascend(first, func(key string, value []byte) bool {
		r.spoil()
		r.reads++
		r.lent = append(append(r.lent, key...), value...)
		return key < end && visit(r.lent[:len(key):len(key)], slices.Clip(r.lent[len(key):]))
	})
	r.scanning = false
}

// disk holds all that was written, and how to undo what isn't durable yet.
type disk struct {
	reader
	undo     []overwrite
	turnEnds []int  // in undo
	birth    uint64 // the same for a snapshot of the volume, and another for a copy of the folder
	durable  int    // how many overwrites have left undo

	readsAside int64 // of keys, in snapshots
}

type overwrite struct {
	key     string
	old     []byte
	existed bool
}

func newDisk() *disk { return &disk{reader: reader{keys: new(btree.Map[string, []byte])}} }

func (d *disk) Set(key, value []byte) {
	k, v := string(key), bytes.Clone(value)
	d.use()
	old, existed := d.keys.Set(k, v)
	d.undo = append(d.undo, overwrite{k, old, existed})
}

func (d *disk) Delete(key []byte) {
	k := string(key)
	d.use()
	if old, existed := d.keys.Delete(k); existed {
		d.undo = append(d.undo, overwrite{k, old, true})
	}
}

func (d *disk) DeleteRange(from, to []byte) {
	var doomed [][]byte
	d.Scan(from, to, func(key, _ []byte) bool {
		doomed = append(doomed, bytes.Clone(key))
		return true
	})
	for _, key := range doomed {
		d.Delete(key)
	}
}

func (d *disk) Snapshot() env.Snapshot { return &diskSnapshot{reader{keys: d.keys.Copy()}, d} }

type diskSnapshot struct {
	reader
	of *disk
}

func (s *diskSnapshot) Close() { s.keys, s.of.readsAside = nil, s.of.readsAside+s.reads }

// endTurn gives a mark for all the writes so far.
func (d *disk) endTurn() (mark int) {
	if n := len(d.turnEnds); len(d.undo) > 0 && (n == 0 || d.turnEnds[n-1] < len(d.undo)) {
		d.turnEnds = append(d.turnEnds, len(d.undo))
	}
	return d.durable + len(d.undo)
}

func (d *disk) syncTo(mark int) {
	n := mark - d.durable
	d.undo, d.durable = slices.Delete(d.undo, 0, n), mark
	d.turnEnds = slices.DeleteFunc(d.turnEnds, func(end int) bool { return end <= n })
	for i := range d.turnEnds {
		d.turnEnds[i] -= n
	}
}

// afterCrash gives the disk as a crash would leave it, if so many of the unsynced turns survived.
func (d *disk) afterCrash(turns int) *disk {
	kept := 0
	if turns > 0 {
		kept = d.turnEnds[turns-1]
	}
	keys := d.keys.Copy()
	for _, o := range slices.Backward(d.undo[kept:]) {
		if o.existed {
			keys.Set(o.key, o.old)
		} else {
			keys.Delete(o.key)
		}
	}
	return &disk{reader: reader{keys: keys}, birth: d.birth}
}

// DiskBirth is part of env.Host.
func (d *disk) DiskBirth() uint64 { return d.birth }

func (*diskSnapshot) Crowded() bool { return false }
