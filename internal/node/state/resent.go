package state

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"tagalong/internal/node/mutant"
	"tagalong/internal/session"
)

// MaxPendingBytes bounds a stream's uncommitted writes.
const MaxPendingBytes = 16 << 20

// SignReceipt gives a site's word that it has run a call at a position. The key is its stream's nonce, which no player learns.
func SignReceipt(nonce, position uint64, id RequestID, player, method string, argument []byte) uint64 {
	mac := hmac.New(sha256.New, []byte(bigEndian(nonce)))
	mac.Write(fmt.Appendf(nil, "%d %q %q %q ", position, id, player, method))
	mac.Write(argument)
	return binary.BigEndian.Uint64(mac.Sum(nil))
}

// KeepResend is Keep for a local write that its client has sent again, too late to run. Its receipts name the sites' runs of it.
// A site signs no more than it can hold. Anyone can make up the unsigned ones of earlier releases, so those share as much room again.
func (d *Draft) KeepResend(receipts []StreamPosition, w *Write, cause string, now int64) *Failure {
	if len(receipts) == 0 || slices.ContainsFunc(receipts, d.hasHad) || mutant.On("a late resend is only refused") {
		return nil
	}
	if at, signed := d.signedReceipt(receipts, w); signed {
		return d.keepAt(at, signedNonce, w, cause, now)
	}
	key, bytes := resentKeys+bigEndian(receipts[0].Stream), uint64(0)
	if value, ok := d.Get(key); ok {
		bytes = binary.BigEndian.Uint64(value)
	}
	if bytes > MaxPendingBytes {
		return nil
	}
	failure := d.keepAt(receipts[0], 0, w, cause, now)
	if failure != nil {
		d.set(key, []byte(bigEndian(bytes+uint64(w.Size()))))
	}
	return failure
}

// signedNonce lists a stream's signed resends together, in their order.
const signedNonce = 1

func (d *Draft) keepAt(at StreamPosition, nonce uint32, w *Write, cause string, now int64) *Failure {
	w.Position = at.At
	for k := (Kept{Stream: at.Stream, Nonce: nonce, Write: *w}); ; k.Nonce += uint32(d.Header.Position.Seq)<<1 | 1 {
		if _, taken := d.Get(k.key()); !taken { // a false receipt mustn't displace a true one
			return d.Keep(k.Stream, uint64(k.Nonce), w, cause, now)
		}
	}
}

func (d *Draft) signedReceipt(receipts []StreamPosition, w *Write) (_ StreamPosition, found bool) {
	for i, signature := range receipts[1:] {
		at := receipts[i]
		if nonce := d.nonceOf(at.Stream); nonce != 0 && signature.Stream == session.SignatureStream && signature.At == SignReceipt(nonce, at.At, w.ID, w.Record.Player, w.Run.Method, w.Argument()) {
			return at, !mutant.On("a receipt's signature is ignored")
		}
	}
	return StreamPosition{}, false
}

// nonceOf gives zero unless a stream is open, or was sealed short under cluster version 7.
func (d *Draft) nonceOf(id uint64) uint64 {
	if stream, open := StreamByID(d, id); open {
		return stream.Nonce
	}
	var end ending
	load(d, endKey(id), &end)
	return end.Nonce
}

// PinsRecords is true of an open stream that has kept the group from forgetting any request which its site may have run.
func PinsRecords(keys Keys, id uint64) bool {
	stream, open := StreamByID(keys, id)
	return open && stream.Forgotten == 0
}

// hasHad reports whether a stream's write has been merged or kept.
func (d *Draft) hasHad(at StreamPosition) bool {
	if at.Stream == session.SignatureStream {
		return false
	}
	if stream, open := StreamByID(d, at.Stream); open {
		return at.At <= stream.Position
	}
	end := new(ending)
	return !load(d, endKey(at.Stream), end) || at.At <= max(end.At, end.Kept)
}
