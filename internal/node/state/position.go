// Package state is what a replica of a group holds: a header, and keys stored one by one.
package state

import (
	"cmp"
	"strings"

	"github.com/cespare/xxhash/v2"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// Group is a group's name in one string: FUNCTION/GROUP.
type Group string

// GroupOf joins a public name.
func GroupOf(g call.Group) Group { return Group(g.String()) }

// Public splits the name again.
func (g Group) Public() call.Group {
	function, name, _ := strings.Cut(string(g), "/")
	return call.Group{Function: function, Name: name}
}

// BucketOf is GroupOf(public).Bucket(), without making the name.
func BucketOf(public call.Group) wire.Bucket {
	var room [128]byte
	return wire.Bucket(xxhash.Sum64(append(append(append(room[:0], public.Function...), '/'), public.Name...)) >> 56)
}

// Bucket is where the messages about the group belong.
func (g Group) Bucket() wire.Bucket { return wire.Bucket(xxhash.Sum64String(string(g)) >> 56) }

// System reports whether the group is the platform's own.
func (g Group) System() bool { return strings.HasPrefix(string(g), "$") }

// Ballot is one term of ownership. A takeover starts a round; each handoff adds a hop.
type Ballot struct {
	Round uint64
	Run   uint64 // of the process that started the round, so that no restart can use a ballot again
	Hop   uint32
	Owner member.ID
}

// Compare orders ballots. A whole chain of handoffs lies below any later takeover.
func (b Ballot) Compare(o Ballot) int {
	if mutant.On("hop outranks run") {
		return cmp.Or(cmp.Compare(b.Round, o.Round), cmp.Compare(b.Hop, o.Hop), cmp.Compare(b.Run, o.Run))
	}
	switch {
	case b.Round != o.Round:
		return cmp.Compare(b.Round, o.Round)
	case b.Run != o.Run:
		return cmp.Compare(b.Run, o.Run)
	}
	return cmp.Compare(b.Hop, o.Hop)
}

// Less reports whether b is below o.
func (b Ballot) Less(o Ballot) bool { return b.Compare(o) < 0 }

// Code implements wire.Value.
func (b *Ballot) Code(c *wire.Coder) {
	wire.Fixed32(c, &b.Owner)
	wire.Uint(c, &b.Round)
	wire.Fixed64(c, &b.Run)
	wire.Uint(c, &b.Hop)
}

// Position names one state of a group. Seq goes on rising from one ballot to the next.
type Position struct {
	Ballot Ballot
	Seq    uint64
}

// Less orders positions, ballot first.
func (s Position) Less(o Position) bool {
	if mutant.On("seq outranks ballot") && s.Seq != o.Seq {
		return s.Seq < o.Seq
	}
	return cmp.Or(s.Ballot.Compare(o.Ballot), cmp.Compare(s.Seq, o.Seq)) < 0
}

// Code implements wire.Value.
func (s *Position) Code(c *wire.Coder) {
	s.Ballot.Code(c)
	wire.Uint(c, &s.Seq)
}

// CodeUnder is Code in a message that has named a ballot, which is nearly always the position's own.
func (s *Position) CodeUnder(c *wire.Coder, named *Ballot) {
	foreign := s.Ballot != *named
	if wire.Flags(c, &foreign); foreign {
		s.Ballot.Code(c)
	} else if c.Reads() {
		s.Ballot = *named
	}
	wire.Uint(c, &s.Seq)
}

// VoterID names one replica. Once a voter is deleted, its ID never votes again.
type VoterID struct {
	Node        member.ID
	Incarnation uint32
	Serial      uint32
}

// BirthSerial marks the voters that a group is born with. Their nodes create them on first use, so a birth needs no round to mint them.
const BirthSerial = 0

// Code implements wire.Value.
func (s *VoterID) Code(c *wire.Coder) {
	wire.Fixed32(c, &s.Node)
	wire.Uint(c, &s.Incarnation)
	wire.Uint(c, &s.Serial)
}

// Nodes gives the nodes of some voters.
func Nodes(voters []VoterID) []member.ID {
	nodes := make([]member.ID, len(voters))
	for i, voter := range voters {
		nodes[i] = voter.Node
	}
	return nodes
}
