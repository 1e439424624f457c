// Package record encodes what clients and entries say to each other over a WebSocket. See docs/internals/websocket.md.
package record

import (
	"encoding/binary"
	"errors"

	"tagalong/internal/call"
)

// The socket's address, version and limits.
const (
	Path        = "/v1/socket"
	Subprotocol = "tagalong.v1"
	// MaxMessageBytes bounds a client's message. It holds the largest call.
	MaxMessageBytes = 2 << 20
	// MaxObserved bounds the nodes that one socket hears about. The oldest makes room.
	MaxObserved = 64
)

// Type says which fields of a Record count.
type Type uint8

// From the client.
const (
	Auth     Type = iota + 1 // Token, WantsProgress, TakesPieces, TakesDeltas
	Call                     // Tag, Request
	Watch                    // Tag, Request
	Cancel                   // Tag
	Approach                 // Arriving, and the Request's Group and Session
	Observe                  // Node
	Ping                     // Tag
	Lookout                  // IsLookout
)

// From the entry.
const (
	Welcome  Type = iota + 129 // Node, Time, Expires
	Result                     // Tag, Reply
	Error                      // Tag, Reply with Err
	Health                     // Node, Up
	Pong                       // Tag, Time, RestMs
	Divert                     // Diverted
	Progress                   // no fields
	Delta                      // as Result, but the Session and the Result are edits of the watch's last
)

// Record is one statement in either direction.
type Record struct {
	Type         Type
	Tag          uint64
	Token, Node  string
	Arriving, Up bool
	IsLookout    bool
	// WantsProgress asks for Progress records while a message arrives. TakesPieces lets the entry's messages end within a record.
	WantsProgress, TakesPieces bool
	TakesDeltas                bool
	Time, Expires              int64 // Unix milliseconds
	RestMs                     int64 // the silence that a client with only watches open should bear before it pings
	Diverted                   call.Diversion
	Request                    call.Request
	Reply                      call.Reply
}

// Answer makes the Result or Error that carries a reply.
func Answer(tag uint64, reply call.Reply) Record {
	if reply.Err != nil {
		return Record{Type: Error, Tag: tag, Reply: reply}
	}
	return Record{Type: Result, Tag: tag, Reply: reply}
}

// fields states each layout once, for both directions.
func (r *Record) fields(c *codec) {
	request, reply := &r.Request, &r.Reply
	switch r.Type {
	case Auth:
		if c.text(&r.Token); c.continues(r.WantsProgress || r.TakesPieces || r.TakesDeltas) {
			c.flag(&r.WantsProgress)
			c.flag(&r.TakesPieces)
		}
		if c.continues(r.TakesDeltas) {
			c.flag(&r.TakesDeltas)
		}
	case Call, Watch:
		number(c, &r.Tag)
		c.span(&request.Timeout)
		c.text(&request.Group.Function, &request.Group.Name, &request.Method, &request.ID, &request.Session)
		c.bytes(&request.Argument)
		// A record may end before any of these parts, which are then zero.
		long := !request.Sent.IsZero() || request.Resumed || request.Order.Nonce != 0 || request.Order.Read || request.Bulk || request.Timed || request.Raise
		if c.continues(request.FreshID || long) {
			c.flag(&request.FreshID)
		}
		if c.continues(long) {
			c.time(&request.Sent)
			c.flag(&request.Resumed)
			c.order(&request.Order)
		}
		longest := request.Timed || len(request.Order.Stops) > 0 || request.Raise
		if c.continues(request.Bulk || longest) {
			c.flag(&request.Bulk)
		}
		if c.continues(longest) {
			c.flag(&request.Timed)
		}
		if c.stops(&request.Order, request.Raise); c.continues(request.Raise) {
			c.flag(&request.Raise)
		}
	case Cancel, Ping:
		number(c, &r.Tag)
	case Approach:
		c.flag(&r.Arriving)
		c.text(&request.Group.Function, &request.Group.Name, &request.Session)
	case Observe:
		c.text(&r.Node)
	case Lookout:
		c.flag(&r.IsLookout)
	case Welcome:
		c.text(&r.Node)
		number(c, &r.Time)
		number(c, &r.Expires)
	case Result, Delta:
		number(c, &r.Tag)
		number(c, &reply.Level)
		number(c, &reply.Saved)
		number(c, &reply.Path)
		c.flag(&reply.Created)
		number(c, &reply.Epoch)
		number(c, &reply.Version)
		number(c, &reply.FunctionVersion)
		c.text(&reply.Node, &reply.Session)
		c.bytes(&reply.Result)
		c.timing(&reply.Timing, false)
	case Error:
		if c.reading {
			reply.Err = new(call.Error)
		}
		number(c, &r.Tag)
		c.flag(&reply.Err.MaybeApplied)
		c.text((*string)(&reply.Err.Code), &reply.Err.Detail, &reply.Session, &reply.Node)
		number(c, &reply.Level)
		number(c, &reply.Path)
		number(c, &reply.Epoch)
		stamped := reply.Err.StampMs != 0
		if number(c, &reply.Version); c.continues(reply.Err.RetryAfter > 0 || reply.Timing != call.Timing{} || stamped) {
			c.span(&reply.Err.RetryAfter)
			c.timing(&reply.Timing, stamped)
		}
		if c.continues(stamped) {
			number(c, &reply.Err.StampMs)
		}
	case Health:
		c.text(&r.Node)
		c.flag(&r.Up)
	case Divert:
		number(c, &r.Diverted.Own)
		number(c, &r.Diverted.Guests)
	case Pong:
		number(c, &r.Tag)
		if number(c, &r.Time); c.continues(r.RestMs != 0) {
			number(c, &r.RestMs)
		}
	}
}

// Append adds the record to a message.
func (r *Record) Append(message []byte) []byte {
	// Most bodies need a length of one byte, so leave that much room and shift only the others.
	c := codec{data: append(message, byte(r.Type), 0)}
	body := len(c.data)
	r.fields(&c)
	var length [binary.MaxVarintLen64]byte
	size := len(c.data) - body
	n := binary.PutUvarint(length[:], uint64(size))
	if n > 1 {
		c.data = append(c.data, length[1:n]...)
		copy(c.data[body+n-1:], c.data[body:body+size])
	}
	copy(c.data[body-1:], length[:n])
	return c.data
}

// ErrMalformed reports a record that is cut short.
var ErrMalformed = errors.New("malformed record")

// Parse reads the first record of a message into r, which shares no memory with it.
func (r *Record) Parse(message []byte) (rest []byte, err error) {
	if len(message) == 0 {
		return nil, ErrMalformed
	}
	*r = Record{Type: Type(message[0])}
	outer := codec{reading: true, data: message[1:]}
	body := codec{reading: true, data: outer.take()}
	r.fields(&body)
	if outer.short || body.short {
		return nil, ErrMalformed
	}
	return outer.data, nil
}
