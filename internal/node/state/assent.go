package state

import "tagalong/internal/wire"

// Assent is a seat's word, given after a read had begun, that it had promised nothing above a ballot. The zero Assent says nothing.
type Assent struct {
	Config uint64 // the number of the seat's config, which that ballot wrote or kept
	Ballot Ballot
	Seat   SeatID
}

// Code implements wire.Value.
func (a *Assent) Code(c *wire.Coder) {
	if wire.Uint(c, &a.Config); a.Config != 0 {
		a.Ballot.Code(c)
		a.Seat.Code(c)
	}
}
