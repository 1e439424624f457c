package state

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// anyID is that of a wide fence which stops all of one caller's earlier attempts. No call has it.
// Every write with a nonce looks for that fence, whose key is therefore before env.ColdNames.
const anyID = RequestID(namedKeys)

// A wide fence stops the attempts under a request ID that were sent before a repeat of it failed, whatever their nonce.
// Its Digest is the Seq of the write that stored it. A session that names that state shows that its attempt was sent later.
// A client that still wants the write gets such a session with the refusal, and sends it again. One that has ended never does.
func wideFence(id RequestID, player string) RequestID { return Earlier{ID: id}.fence(player) }

// CodeStops codes the Stops of an Order or a Run.
func CodeStops(c *wire.Coder, ids *[]RequestID) {
	wire.Slice(c, ids)
	c.Require(func() bool { return len(*ids) <= call.MaxStops && !slices.Contains(*ids, "") })
}

// Stop stores the wide fences that a write asks for.
func (d *Draft) Stop(ids []RequestID, player string, now int64) {
	for _, id := range ids {
		if !d.Header.Requests.expired(id) {
			d.fenceWide(id, player, now)
		}
	}
}

// fenceWide keeps the time as the record's Version.
func (d *Draft) fenceWide(id RequestID, player string, now int64) {
	d.setRecord(wideFence(id, player), Record{Digest: d.Seq(), Version: uint64(now)})
}

// CheckWideFence gives the error of a write that may have been sent before a repeat of it failed.
func (h *Header) CheckWideFence(keys Keys, id RequestID, player string, order *Order, past *Past) *call.Error {
	if order.Nonce == 0 || order.CallOff || mutant.On("write passes a wide fence") {
		return nil
	}
	// The fence for any ID is never forgotten, so it spares the IDs that are made long after it.
	made, _ := id.time()
	if all := h.unseenFence(keys, anyID, player, past); all != nil && made <= int64(all.Version)+keepUsually || h.unseenFence(keys, id, player, past) != nil {
		return call.Errorf(call.OutOfTurn, "a repeat of this request may have failed since: send it again with this answer's session")
	}
	return nil
}

func (h *Header) unseenFence(keys Keys, id RequestID, player string, past *Past) *Record {
	if h.Requests.precede(id) {
		return nil
	}
	fence, fenced := h.Requests.find(keys, wideFence(id, player))
	// One that lies ahead has come with an import, from another history.
	if !fenced || fence.Digest > h.Position.Seq || past.Born == h.Born && past.Seq >= fence.Digest {
		return nil
	}
	return fence
}
