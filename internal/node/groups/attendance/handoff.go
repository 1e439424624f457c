package attendance

import (
	"time"

	"tagalong/internal/function"
	"tagalong/internal/node/core"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// A handover takes the place of a handoff's note while the group has seats. Without it, a group that kept moving would never miss anyone.
type handover struct {
	note     []byte
	silentMs []uint32 // for each seat, in order
}

// Code implements wire.Value.
func (h *handover) Code(c *wire.Coder) {
	wire.Bytes(c, &h.note)
	wire.Each(c, &h.silentMs, wire.Uint[uint32])
}

// Parting adds to a handoff's note what this owner has heard.
func (k *Keeper) Parting(r *core.Replica, note []byte) []byte {
	if !r.Header.Attended {
		return note
	}
	h := handover{note: note}
	reg := k.open(k.group(r.Group), r)
	for _, seat := range state.Seats(r.Keys()) {
		var silence time.Duration
		if a := reg.attendees[seat.Player]; a != nil && !mutant.On("a move begins every grace again") {
			silence = min(k.listened-a.heardAt, 2*function.MaxGrace)
		}
		h.silentMs = append(h.silentMs, uint32(silence.Milliseconds()))
	}
	return wire.Encode(&h)
}

// Arrived takes that off the note again.
func (k *Keeper) Arrived(r *core.Replica, note []byte) []byte {
	var h handover
	if !r.Header.Attended || wire.Decode(note, &h) != nil {
		return note
	}
	if reg := k.open(k.group(r.Group), r); len(reg.inOrder) == len(h.silentMs) {
		for i, a := range reg.inOrder {
			a.heardAt = k.listened - time.Duration(h.silentMs[i])*time.Millisecond

		}
	}
	return h.note
}
