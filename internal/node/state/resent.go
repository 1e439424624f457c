package state

import (
	"encoding/binary"
	"slices"

	"tagalong/internal/node/mutant"
)

// MaxPendingBytes bounds a stream's uncommitted writes.
const MaxPendingBytes = 16 << 20

// KeepResend is Keep for a local write that its client has sent again, too late to run. Its receipts name the sites' runs of it.
// Anyone can make those up, so a stream takes no more such writes than its site could have held.
func (d *Draft) KeepResend(receipts []StreamPosition, w *Write, cause string, now int64) *Failure {
	if len(receipts) == 0 || slices.ContainsFunc(receipts, d.hasHad) || mutant.On("a late resend is only refused") {
		return nil
	}
	first := receipts[0]
	key, bytes := resentKeys+bigEndian(first.Stream), uint64(0)
	if value, ok := d.Get(key); ok {
		bytes = binary.BigEndian.Uint64(value)
	}
	if bytes > MaxPendingBytes {
		return nil
	}
	w.Position = first.At
	k := Kept{Stream: first.Stream, Write: *w}
	if _, taken := d.Get(k.key()); taken {
		k.Nonce = uint32(bytes) // a false receipt mustn't displace a true one
	}
	failure := d.Keep(k.Stream, uint64(k.Nonce), w, cause, now)
	if failure != nil {
		d.set(key, []byte(bigEndian(bytes+uint64(w.Size()))))
	}
	return failure
}

// PinsRecords is true of an open stream that has kept the group from forgetting any request which its site may have run.
func PinsRecords(keys Keys, id uint64) bool {
	stream, open := StreamByID(keys, id)
	return open && stream.Forgotten == 0
}

// hasHad reports whether a stream's write has been merged or kept.
func (d *Draft) hasHad(at StreamPosition) bool {
	if stream, open := StreamByID(d, at.Stream); open {
		return at.At <= stream.Position
	}
	end := new(ending)
	return !load(d, endKey(at.Stream), end) || at.At <= max(end.At, end.Kept)
}
