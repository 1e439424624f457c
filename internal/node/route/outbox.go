package route

import (
	"tagalong/internal/node/state"
	"tagalong/internal/outbound"
	"tagalong/internal/wire"
)

// Enclosed is one attempt among Messages.
type Enclosed struct {
	OutboxMessage
	Method   string
	Argument []byte
}

// Code implements wire.Value.
func (e *Enclosed) Code(c *wire.Coder) {
	e.OutboxMessage.Code(c)
	wire.String(c, &e.Method)
	wire.Bytes(c, &e.Argument)
}

// OutboxMessages is a batch of attempts. Its answer's Result is a state.Progress.
type OutboxMessages []Enclosed

// Code implements wire.Value.
func (l *OutboxMessages) Code(c *wire.Coder) {
	wire.Slice(c, (*[]Enclosed)(l))
	c.Require(func() bool { return len(*l) > 0 })
}

// Batch is an owner's way through some Messages, for each of which it makes a call that never leaves the node.
type Batch struct {
	OutboxMessages OutboxMessages
	At             uint64       // those before it have run
	Under          state.Ballot // in whose writes they have
	Bytes          int
}

// Bytes is about how much memory a call holds on to, beside itself.
func (m *Call) Bytes() int {
	if m.Batch != nil {
		return m.Batch.Bytes
	}
	return len(m.Argument)
}

// Errand asks a regional to send a request. Its answer's Result is an outbound.Response.
type Errand struct {
	Endpoint string // with its ticket, from version.Fourth
	Request  outbound.Request
	Catalog  uint64 // the least version that the regional must know
	// From and Attempt let the regional ask whether the request is still wanted.
	From    state.Group
	Attempt uint64
	Retry   bool // an earlier attempt has failed. False before version.Fifth
}

// Name is the endpoint's.
func (e *Errand) Name() string {
	name, _ := outbound.CutTicket(e.Endpoint)
	return name
}

// Code implements wire.Value.
func (e *Errand) Code(c *wire.Coder) {
	wire.String(c, &e.Endpoint)
	e.Request.Code(c)
	if wire.Uint(c, &e.Catalog); wire.More(c, e.From != "") {
		wire.String(c, &e.From)
		if wire.Uint(c, &e.Attempt); wire.More(c, e.Retry) {
			wire.Flags(c, &e.Retry)
		}
	}
}
