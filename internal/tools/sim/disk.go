package sim

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"

	"tagalong/internal/env"
)

// Reader is an env.Reader that holds its user to the contract: what it lends is overwritten by its next use.
type Reader struct {
	Keys     *btree.Map[string, []byte]
	lent     []byte
	scanning bool
	Reads    int64 // of keys
}

func (r *Reader) use() {
	if r.Keys == nil || r.scanning {
		panic("a snapshot was used after Close, or a disk during its own Scan")
	}
	r.spoil()
}

func (r *Reader) spoil() {
	clear(r.lent)
	r.lent = r.lent[:0]
}

func (r *Reader) Get(key []byte) ([]byte, bool) {
	value, ok := r.Keys.Get(string(key))
	r.use()
	r.Reads++
	r.lent = append(r.lent, value...)
	return slices.Clip(r.lent), ok
}

func (r *Reader) Scan(from, to []byte, visit func(key, value []byte) bool) {
	first, end := string(from), string(to)
	r.use()
	r.scanning = true
	r.Keys.Ascend(first, func(key string, value []byte) bool {
		r.spoil()
		r.Reads++
		r.lent = append(append(r.lent, key...), value...)
		return key < end && visit(r.lent[:len(key):len(key)], slices.Clip(r.lent[len(key):]))
	})
	r.scanning = false
}

// Disk holds all that was written, and how to undo what isn't durable yet.
type Disk struct {
	Reader
	undo     []overwrite
	TurnEnds []int  // in undo
	Birth    uint64 // the same for a snapshot of the volume, and another for a copy of the folder
	durable  int    // how many overwrites have left undo

	ReadsAside int64 // of keys, in snapshots
}

type overwrite struct {
	key     string
	old     []byte
	existed bool
}

func NewDisk() *Disk { return &Disk{Reader: Reader{Keys: new(btree.Map[string, []byte])}} }

func (d *Disk) Set(key, value []byte) {
	k, v := string(key), bytes.Clone(value)
	d.use()
	old, existed := d.Keys.Set(k, v)
	d.undo = append(d.undo, overwrite{k, old, existed})
}

func (d *Disk) Delete(key []byte) {
	k := string(key)
	d.use()
	if old, existed := d.Keys.Delete(k); existed {
		d.undo = append(d.undo, overwrite{k, old, true})
	}
}

func (d *Disk) DeleteRange(from, to []byte) {
	var doomed [][]byte
	d.Scan(from, to, func(key, _ []byte) bool {
		doomed = append(doomed, bytes.Clone(key))
		return true
	})
	for _, key := range doomed {
		d.Delete(key)
	}
}

func (d *Disk) Snapshot() env.Snapshot { return &diskSnapshot{Reader{Keys: d.Keys.Copy()}, d} }

type diskSnapshot struct {
	Reader
	of *Disk
}

//go:norace
func (s *diskSnapshot) Close() { s.Keys, s.of.ReadsAside = nil, s.of.ReadsAside+s.Reads }

// EndTurn gives a mark for all the writes so far.
func (d *Disk) EndTurn() (mark int) {
	if n := len(d.TurnEnds); len(d.undo) > 0 && (n == 0 || d.TurnEnds[n-1] < len(d.undo)) {
		d.TurnEnds = append(d.TurnEnds, len(d.undo))
	}
	return d.durable + len(d.undo)
}

func (d *Disk) SyncTo(mark int) {
	n := mark - d.durable
	d.undo, d.durable = slices.Delete(d.undo, 0, n), mark
	d.TurnEnds = slices.DeleteFunc(d.TurnEnds, func(end int) bool { return end <= n })
	for i := range d.TurnEnds {
		d.TurnEnds[i] -= n
	}
}

// AfterCrash gives the disk as a crash would leave it, if so many of the unsynced turns survived.
func (d *Disk) AfterCrash(turns int) *Disk {
	kept := 0
	if turns > 0 {
		kept = d.TurnEnds[turns-1]
	}
	keys := d.Keys.Copy()
	for _, o := range slices.Backward(d.undo[kept:]) {
		if o.existed {
			keys.Set(o.key, o.old)
		} else {
			keys.Delete(o.key)
		}
	}
	return &Disk{Reader: Reader{Keys: keys}, Birth: d.Birth}
}

// DiskBirth is part of env.Host.
func (d *Disk) DiskBirth() uint64 { return d.Birth }

func (*diskSnapshot) Crowded() bool { return false }
