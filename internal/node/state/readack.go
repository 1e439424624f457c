package state

import "tagalong/internal/wire"

// ReadAck is a voter's word, given after a read had begun, that it had promised nothing above a ballot. The zero ReadAck says nothing.
type ReadAck struct {
	Config uint64 // the number of the voter's config, which that ballot wrote or kept
	Ballot Ballot
	Voter  VoterID
}

// Code implements wire.Value.
func (a *ReadAck) Code(c *wire.Coder) {
	if wire.Uint(c, &a.Config); a.Config != 0 {
		a.Ballot.Code(c)
		a.Voter.Code(c)
	}
}
