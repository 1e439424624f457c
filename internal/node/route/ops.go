package route

import (
	"tagalong/internal/member"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// Op is what a Call asks of a group's owner.
type Op uint8

// The ops, with what a call's Argument holds. A number is never changed, or used again.
const (
	Invoke    Op = 0  // a method's argument
	Deliver   Op = 1  // the same, of a Message
	Fire      Op = 2  // nothing: the caller is the timer. It never leaves the owner
	Migrate   Op = 3  // nothing. It never leaves the owner
	Approach  Op = 4  // nothing: a caller has attached at the entry
	Touch     Op = 5  // nothing: have an owner, and let it see to its work
	Renumber  Op = 6  // a Renumbering
	Subscribe Op = 7  // a copies.Subscription
	Push      Op = 8  // a leftover.Push
	Inspect   Op = 9  // nothing
	Move      Op = 10 // a Destination
	Delete    Op = 11 // nothing
	Export    Op = 12 // an Exporting
	Import    Op = 13 // a part of an archive
	Hold      Op = 14 // a Holding
	Recall    Op = 15 // a Recalling
	Review    Op = 16 // a service.Review, in JSON

	DeliverBatch Op = 17 // some Messages
	Request      Op = 18 // an Errand, for the node of a shard's owner
	Patch        Op = 20 // a state.Patch
	End          Op = 21 // nothing: delete the group if its life is over
	HandIn       Op = 22 // a state.Sheet
	Flush        Op = 23 // nothing: answer once all of the call's past is saved
	Attend       Op = 24 // an attendance.Roll
	Seat         Op = 25 // nothing: the caller is a player who may be due to join or leave. The owner sends it to itself
	Remains      Op = 26 // nothing: a deleted group gives its counts with its refusal. It needs version.Fifth
	Charge       Op = 28 // a Sponsor, whose call has led to a birth. It needs version.Fifth
)

// ForOperators reports whether only an operator may ask for the op.
func (op Op) ForOperators() bool {
	switch op {
	case Move, Delete, Export, Import, Hold, Review, Patch:
		return true
	default:
		return false
	}
}

// OutboxMessage says which attempt at a message a call is.
type OutboxMessage struct {
	Number          uint64
	OnlyThatVersion bool    // no later version than the call's may run it
	Imported        bool    // as state.OutboxMessage has it
	SenderMiB       uint8   // its size, if that is over the limit
	Sponsor         Sponsor // zero before version.Fifth
}

// Code implements wire.Value.
func (l *OutboxMessage) Code(c *wire.Coder) {
	wire.Uint(c, &l.Number)
	full, sponsored := l.SenderMiB != 0, l.Sponsor.Runs != 0
	if wire.Flags(c, &l.OnlyThatVersion, &l.Imported, &full, &sponsored); full {
		wire.Uint(c, &l.SenderMiB)
	} else {
		l.SenderMiB = 0
	}
	if sponsored {
		l.Sponsor.Code(c)
	} else {
		l.Sponsor = Sponsor{}
	}
}

// A Sponsor is the player's call that has led to a message or a timer. The zero Sponsor is none.
type Sponsor struct {
	Runs  uint8       // that have led to it, with that call's own
	Payer uint64      // a hash of the player, the function and the method
	Call  uint32      // tells it from the payer's other calls
	Group state.Group // that was called; in a message, empty for its sender
}

// Code implements wire.Value.
func (s *Sponsor) Code(c *wire.Coder) {
	wire.Uint(c, &s.Runs)
	wire.Fixed64(c, &s.Payer)
	wire.Fixed32(c, &s.Call)
	wire.String(c, &s.Group)
	c.Require(func() bool { return s.Runs > 0 })
}

// Renumbering asks for a config with a higher number than one under which a voter was enlisted.
type Renumbering struct{ Past uint64 }

// Code implements wire.Value.
func (r *Renumbering) Code(c *wire.Coder) { wire.Uint(c, &r.Past) }

// Destination is where an operator wants a group's owner.
type Destination struct{ Node member.ID }

// Code implements wire.Value.
func (d *Destination) Code(c *wire.Coder) { wire.Fixed32(c, &d.Node) }

// Exporting asks for the first part of a group's archive, or for the next.
type Exporting struct {
	After    *state.Span
	MaxBytes int64 // unless zero, it bounds the archive, which must then lack nothing
}

// Code implements wire.Value.
func (e *Exporting) Code(c *wire.Coder) {
	wire.Optional(c, &e.After)
	wire.Int(c, &e.MaxBytes)
}

// Holding keeps a group's messages from leaving or arriving. One for no time ends that.
type Holding struct {
	Millis  int64
	AtLeast bool // it shortens no hold
}

// Code implements wire.Value.
func (h *Holding) Code(c *wire.Coder) {
	if wire.Int(c, &h.Millis); wire.More(c, h.AtLeast) {
		wire.Flags(c, &h.AtLeast)
	}
}

// Recalling asks whether the messages to the caller, up to a number, are over and done with.
type Recalling struct{ Through uint64 }

// Code implements wire.Value.
func (r *Recalling) Code(c *wire.Coder) { wire.Uint(c, &r.Through) }

// Held is the Result of a restore's Hold, unless the group's last write has no date.
type Held struct{ WrittenAt state.Second }

// Code implements wire.Value.
func (h *Held) Code(c *wire.Coder) { wire.Fixed32(c, &h.WrittenAt) }
