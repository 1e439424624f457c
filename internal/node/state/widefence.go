package state

import (
	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
)

// A wide fence stops the attempts under a request ID that were sent before a repeat of it failed, whatever their nonce.
// Its Digest is the Seq of the write that stored it. A session that names that state shows that its attempt was sent later.
// A client that still wants the write gets such a session with the refusal, and sends it again. One that has ended never does.
func wideFence(id RequestID, player string) RequestID { return Earlier{ID: id}.fence(player) }

func (d *Draft) fenceWide(id RequestID, player string) {
	key, fence := wideFence(id, player), Record{Age: d.Header.Requests.Age, Digest: d.Header.Position.Seq + 1}
	if old, existed := d.Get(string(key)); existed {
		d.change(Change{Key: string(key), Value: encodeRecord(fence)}, old, true)
	} else {
		d.Record(key, fence)
	}
}

// CheckWideFence gives the error of a write that may have been sent before a repeat of it failed.
func (h *Header) CheckWideFence(keys Keys, id RequestID, player string, order *Order, past *Past) *call.Error {
	if order.Nonce == 0 || order.CallOff || h.Requests.precede(id) || mutant.On("write passes a wide fence") {
		return nil
	}
	fence, fenced := h.Requests.find(keys, wideFence(id, player))
	// One that lies ahead has come with an import, from another history.
	if !fenced || fence.Digest > h.Position.Seq || past.Born == h.Born && past.Seq >= fence.Digest {
		return nil
	}
	return call.Errorf(call.OutOfTurn, "a repeat of this request has failed since: send it again with this answer's session")
}
