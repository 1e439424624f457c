package state

import "tagalong/internal/wire"

// A restore drops the records and receipts by which a group knows a late copy of a call or a message, so it leaves a barrier
// in their place. That is a version of the catalog: all that began under an earlier one was in flight before that step of the restore.

// Barrier is that of the last step of a restore which has reached a group.
type Barrier struct {
	Version  uint64
	Imported bool // that step has replaced the group's state, so its other attempts are repeats
}

// Code implements wire.Value.
func (b *Barrier) Code(c *wire.Coder) {
	wire.Uint(c, &b.Version)
	wire.Flags(c, &b.Imported)
}

// BarrierOf gives the zero Barrier for a group that no restore has reached.
func BarrierOf(keys Keys) (b Barrier) {
	load(keys, barrierKey, &b)
	return b
}

// Raise records a step of a restore.
func (d *Draft) Raise(b Barrier) {
	if old := BarrierOf(d); b.Version > old.Version || b.Imported {
		d.Header.Restored = d.Header.Restored || b.Imported
		d.set(barrierKey, wire.Encode(&b))
	}
}
