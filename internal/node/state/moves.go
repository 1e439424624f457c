package state

import (
	"tagalong/internal/member"
	"tagalong/internal/wire"
)

const movesKept = 16

// Move is one change of owner.
type Move struct {
	At       int64
	From, To member.ID
	Reason   string
}

// Code implements wire.Value.
func (m *Move) Code(c *wire.Coder) {
	wire.Int(c, &m.At)
	wire.Fixed32(c, &m.From)
	wire.Fixed32(c, &m.To)
	wire.String(c, &m.Reason)
}

// Takeover gives the last change of owner if it is not in the log. Takeovers come in thousands, so they change no key.
func (h *Header) Takeover() (Move, bool) {
	return Move{h.TakenAt.UnixMilli(), h.TakenFrom, h.Position.Ballot.Owner, "the owner was out of reach"}, h.TakenFrom != 0
}

// LogMove counts and logs a handoff.
func (d *Draft) LogMove(m Move) {
	if taken, ok := d.Header.Takeover(); ok {
		d.logMove(taken)
	}
	d.Header.Moves++
	d.Header.TakenFrom, d.Header.TakenAt = 0, Instant{}
	d.logMove(m)
}

func (d *Draft) logMove(m Move) {
	d.set(moveKeys+bigEndian(uint64(d.Header.Moves%movesKept)), wire.Encode(&m))
}

// Moves gives the latest changes of owner, in no order.
func Moves(header *Header, keys Keys) []Move {
	moves := loadAll[Move](keys, moveKeys, movesKept)
	if taken, ok := header.Takeover(); ok {
		moves = append(moves, taken)
	}
	return moves
}
