package copies

import (
	"time"

	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// Subscription asks an owner to feed a copy. The answer names a committed state that was the latest no longer than Freshness before the asking.
type Subscription struct {
	Position, Base state.Position
	Freshness      time.Duration
	// A site names its stream, by Nonce and Holders until it has an ID, and says what it has Seen.
	Stream *state.Stream
}

// Code implements wire.Value.
func (s *Subscription) Code(c *wire.Coder) {
	s.Position.Code(c)
	s.Base.Code(c)
	wire.Int(c, &s.Freshness)
	streams := s.Stream != nil
	if wire.Flags(c, &streams); streams { // which takes all that follows
		if c.Reads() {
			s.Stream = new(state.Stream)
		}
		s.Stream.Code(c)
	}
}

// Closed is the result of a Subscription whose stream may not open for now.
const Closed = "closed"

// Push brings a stream's writes to the owner, from its site or a buddy. The answer is a Pushed.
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

// streamID needs the nonce: an owner whose writes never commit may give a stream an ID that the next gives to another.
type streamID struct {
	Group         state.Group
	Stream, Nonce uint64
}

func (id *streamID) Bucket() wire.Bucket { return id.Group.Bucket() }

func (id *streamID) Code(c *wire.Coder) {
	wire.View(c, &id.Group)
	wire.Uint(c, &id.Stream)
	wire.Fixed64(c, &id.Nonce)
}

// Flush asks a holder of a stream to push now.
type Flush struct {
	streamID
	Site, Holder state.VoterID
	ToSite       bool
	Ended        bool // the site has said that it will write no more
	Asking
}

// Asking is what else a Flush wants.
type Asking struct {
	Urgent bool   // a call waits
	Renew  bool   // for the site to say what it has Seen
	End    bool   // for the site to take no more writes
	Round  uint64 // unless it is zero, for a Holding
}

// NewFlush addresses a stream's i-th holder.
func NewFlush(group state.Group, s *state.Stream, i int, asking Asking) *Flush {
	return &Flush{streamID{group, s.ID, s.Nonce}, s.Holders[0], s.Holders[i], i == 0, s.Drained&1 != 0, asking}
}

// NewRenewal asks a stream's site to renew its copy now.
func NewRenewal(group state.Group, s *state.Stream) *Flush {
	return NewFlush(group, s, 0, Asking{Urgent: true, Renew: true})
}

// Kind implements wire.Message.
func (*Flush) Kind() wire.Kind { return wire.Flush }

// Code implements wire.Value.
func (f *Flush) Code(c *wire.Coder) {
	f.streamID.Code(c)
	f.Site.Code(c)
	f.Holder.Code(c)
	wire.Flags(c, &f.ToSite, &f.Ended, &f.Urgent, &f.Renew, &f.End)
	wire.Uint(c, &f.Round)
}

// Holding tells an owner how far a holder had a stream when a Flush came.
type Holding struct {
	streamID
	Round, Through uint64
	Last           bool // it is from the run that made the writes, so there was none after Through
}

// Kind implements wire.Message.
func (*Holding) Kind() wire.Kind { return wire.Holding }

// Code implements wire.Value.
func (h *Holding) Code(c *wire.Coder) {
	h.streamID.Code(c)
	wire.Uint(c, &h.Round)
	wire.Uint(c, &h.Through)
	wire.Flags(c, &h.Last)
}

// hold gives a buddy some writes to keep, and lets it drop those that have committed.
type hold struct {
	streamID
	Site, Buddy state.VoterID
	Committed   uint64
	Writes      []state.Write
}

func (*hold) Kind() wire.Kind { return wire.Hold }
func (h *hold) Code(c *wire.Coder) {
	h.streamID.Code(c)
	h.Site.Code(c)
	h.Buddy.Code(c)
	wire.Uint(c, &h.Committed)
	wire.Slice(c, &h.Writes)
}

// held says that every write up to Through is on the buddy's disk, or committed.
type held struct {
	streamID
	Through uint64
}

func (*held) Kind() wire.Kind { return wire.Held }
func (h *held) Code(c *wire.Coder) {
	h.streamID.Code(c)
	wire.Uint(c, &h.Through)
}
