package state

import (
	"slices"

	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// Lease bounds what a stream's site may answer early. It goes by the times in request IDs, so no clock needs to be right.
type Lease struct {
	Until int64  // no client's ID of a later time is answered early
	Floor uint64 // nor has any early write that is yet to commit run under an earlier version of the function
}

// Code implements wire.Value.
func (l *Lease) Code(c *wire.Coder) {
	wire.Int(c, &l.Until)
	wire.Uint(c, &l.Floor)
}

// Covers reports whether the site may answer a client's ID early.
func (l Lease) Covers(id RequestID) bool {
	at, timed := id.time()
	return timed && l.Until != 0 && (at <= l.Until || mutant.On("a lease covers later IDs"))
}

// StreamsBehind lists the streams that may bring an early write which ran under an earlier version than the given one.
func StreamsBehind(keys Keys, version uint64) []Stream {
	return slices.DeleteFunc(Streams(keys), func(s Stream) bool { return s.Lease.Until == 0 || s.Lease.Floor >= version })
}
