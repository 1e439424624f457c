package leftover

import (
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// Push brings a stream's writes to the owner. The answer is a Pushed.
type Push struct {
	Stream, Nonce uint64
	Writes        []state.Write
	// With Final, the sender holds nothing past Through and never will.
	Through uint64
	Final   bool
	Lineage uint64 // of the sender's disk, with Final
}

// Code implements wire.Value.
func (p *Push) Code(c *wire.Coder) {
	wire.Uint(c, &p.Stream)
	wire.Fixed64(c, &p.Nonce)
	wire.Slice(c, &p.Writes)
	wire.Uint(c, &p.Through)
	if wire.Flags(c, &p.Final); p.Final {
		wire.Fixed64(c, &p.Lineage)
	}
}

// Pushed says how far a stream has committed or, if it is sealed, has committed or been kept.
type Pushed struct {
	Position uint64
	Sealed   bool
}

// Code implements wire.Value.
func (p *Pushed) Code(c *wire.Coder) {
	wire.Uint(c, &p.Position)
	wire.Flags(c, &p.Sealed)
}

// streamID needs the nonce: an owner whose writes never commit may have given a stream an ID that the next gave to another.
type streamID struct {
	Group         state.Group
	Stream, Nonce uint64
}

func (id *streamID) Bucket() wire.Bucket { return id.Group.Bucket() }

func (id *streamID) Code(c *wire.Coder) {
	wire.String(c, &id.Group)
	wire.Uint(c, &id.Stream)
	wire.Fixed64(c, &id.Nonce)
}

// Flush asks a holder of a stream for all that it has. Past Holder, only nodes of the fifth release read it.
type Flush struct {
	streamID
	Site, Holder state.VoterID

	toSite, siteEnded, urgent, renew, end bool
	round                                 uint64
}

// NewFlush addresses a stream's i-th holder. A site that is still writing is to stop.
func NewFlush(group state.Group, s *state.Stream, i int) *Flush {
	return &Flush{
		streamID: streamID{group, s.ID, s.Nonce}, Site: s.Holders[0], Holder: s.Holders[i],
		toSite: i == 0, siteEnded: s.Drained&1 != 0, urgent: true, end: true,
	}
}

// Kind implements wire.Message.
func (*Flush) Kind() wire.Kind { return wire.Flush }

// Code implements wire.Value.
func (f *Flush) Code(c *wire.Coder) {
	f.streamID.Code(c)
	f.Site.Code(c)
	f.Holder.Code(c)
	wire.Flags(c, &f.toSite, &f.siteEnded, &f.urgent, &f.renew, &f.end)
	wire.Uint(c, &f.round)
}

// hold is a site's request that a buddy keep some writes. With no answer, the site waits for the owner's commit instead.
type hold struct {
	streamID
	site, buddy state.VoterID
	committed   uint64
	writes      []state.Write
}

func (*hold) Kind() wire.Kind { return wire.Hold }

func (h *hold) Code(c *wire.Coder) {
	h.streamID.Code(c)
	h.site.Code(c)
	h.buddy.Code(c)
	wire.Uint(c, &h.committed)
	wire.Slice(c, &h.writes)
}

// held is a buddy's answer, which may reach the run after the one that asked.
type held struct {
	streamID
	through uint64
}

func (*held) Kind() wire.Kind { return wire.Held }

func (h *held) Code(c *wire.Coder) {
	h.streamID.Code(c)
	wire.Uint(c, &h.through)
}

// holding is likewise a holder's answer to an owner.
type holding struct {
	streamID
	round, through uint64
	last           bool
}

func (*holding) Kind() wire.Kind { return wire.Holding }

func (h *holding) Code(c *wire.Coder) {
	h.streamID.Code(c)
	wire.Uint(c, &h.round)
	wire.Uint(c, &h.through)
	wire.Flags(c, &h.last)
}
