package state

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"tagalong/internal/call"
	"tagalong/internal/node/mutant"
	"tagalong/internal/wire"
)

// Order is a call.Order whose request IDs have been parsed.
//
// A write leaves its record, and that lets the next one run. One that was refused or given up leaves a fence in its place,
// if others wait behind it. A fence is a request record under a key of its own, so it moves and is forgotten like any other,
// and stops only the attempts of one call: the request ID stays free for a repeat.
type Order struct {
	Nonce               uint64
	After               []Earlier
	Firm, GivenUp, Read bool
}

// Earlier names a call.
type Earlier struct {
	ID    RequestID
	Nonce uint64
}

// ParseOrder reads a client's Order.
func ParseOrder(given *call.Order) Order {
	order := Order{Nonce: given.Nonce, Firm: given.Firm, GivenUp: given.GivenUp, Read: given.Read}
	for _, earlier := range given.After {
		order.After = append(order.After, Earlier{ParseRequestID(earlier.ID), earlier.Nonce})
	}
	return order
}

// Code implements wire.Value.
func (o *Order) Code(c *wire.Coder) {
	if wire.Uint(c, &o.Nonce); o.Nonce != 0 {
		wire.Slice(c, &o.After)
	}
	wire.Flags(c, &o.Firm, &o.GivenUp, &o.Read)
}

// Code implements wire.Value.
func (e *Earlier) Code(c *wire.Coder) {
	e.ID.Code(c)
	wire.Uint(c, &e.Nonce)
}

// fence gives the key of a call's fence. It has the time of the request ID, so once it is forgotten the ID is refused as too old.
func (e Earlier) fence() RequestID {
	hash := bigEndian(xxhash.Sum64String(string(e.ID)) ^ e.Nonce)
	if _, timed := e.ID.time(); timed {
		return e.ID[:7] + "\x80\x00" + RequestID(hash) // where a UUIDv7 has its version, it has 8
	}
	return e.ID + "\x00" + RequestID(hash)
}

// CheckOrder gives the error of a write that is fenced off or out of turn.
func (r *Requests) CheckOrder(keys Keys, id RequestID, order *Order) *call.Error {
	if order.Read && !mutant.On("write runs though its client takes it for a read") {
		return call.Errorf(call.OutOfTurn, "a deploy has turned this read into a write")
	}
	if order.Nonce == 0 {
		return nil
	}
	if at, timed := id.time(); (!timed || at <= r.Newest) && !mutant.On("fenced write runs") {
		if fence, ok := r.find(keys, Earlier{id, order.Nonce}.fence()); ok {
			code, detail, _ := strings.Cut(string(fence.Result), " ")
			return &call.Error{Code: call.Code(code), Detail: detail}
		}
	}
	for _, earlier := range order.After {
		if !r.ended(keys, earlier) && !mutant.On("write overtakes an earlier one") {
			return call.Errorf(call.OutOfTurn, "an earlier write of this client has yet to run")
		}
	}
	return nil
}

func (r *Requests) ended(keys Keys, earlier Earlier) bool {
	if _, ran := r.find(keys, earlier.ID); ran {
		return true
	}
	fence, fenced := r.find(keys, earlier.fence())
	return fenced && fence.Digest != behindSites
}

// behindSites is the Digest of a causal group's fence. A site may have run the call before it saw the fence, so that lets no later write run.
const behindSites = 1

// Unheard gives the streams that may yet bring a run of a call that is fenced off, and the Age that they must have Seen to bring none.
func (r *Requests) Unheard(keys Keys, id RequestID, order *Order) (streams []Stream, age int64) {
	fence, fenced := r.find(keys, Earlier{id, order.Nonce}.fence())
	if !fenced || mutant.On("causal write is called off unknown to the sites") {
		return nil, 0
	}
	return slices.DeleteFunc(Streams(keys), func(s Stream) bool { return s.Seen > fence.Age }), fence.Age + 1
}

// Fence has every later attempt of a call refused with the error.
func (d *Draft) Fence(id RequestID, order *Order, err *call.Error) {
	fence := Record{Result: []byte(string(err.Code) + " " + err.Detail)}
	if d.Header.Level == call.Causal && !mutant.On("causal fence lets the next write run") {
		fence.Digest = behindSites
	}
	d.Record(Earlier{id, order.Nonce}.fence(), fence)
}
