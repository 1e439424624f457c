package state

import (
	"crypto/sha256"
	"encoding/binary"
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
// and stops only the attempts of one call by one caller: the request ID stays free for a repeat.
type Order struct {
	Nonce                                uint64
	After                                []Earlier
	Stops                                []RequestID // a route.Call codes them
	Firm, GivenUp, Read, CallOff, Unsure bool
}

// ProgramsID reports whether a client has sent the call under an ID that its program gave. It then reports any refusal as unknown by itself,
// and takes an entry's doubt to be about this very attempt, which it would go on to run.
func (o *Order) ProgramsID() bool { return o.Nonce > 1 }

// Earlier names a call.
type Earlier struct {
	ID    RequestID
	Nonce uint64
}

// ParseOrder reads a client's Order.
func ParseOrder(given *call.Order) Order {
	order := Order{Nonce: given.Nonce, Firm: given.Firm, GivenUp: given.GivenUp, Read: given.Read, CallOff: given.CallOff, Unsure: given.Unsure}
	for _, earlier := range given.After {
		order.After = append(order.After, Earlier{ParseRequestID(earlier.ID), earlier.Nonce})
	}
	for _, id := range given.Stops {
		order.Stops = append(order.Stops, ParseRequestID(id))
	}
	return order
}

// Code implements wire.Value.
func (o *Order) Code(c *wire.Coder) {
	if wire.Uint(c, &o.Nonce); o.Nonce != 0 {
		wire.Slice(c, &o.After)
	}
	wire.Flags(c, &o.Firm, &o.GivenUp, &o.Read, &o.CallOff, &o.Unsure)
}

// Code implements wire.Value.
func (e *Earlier) Code(c *wire.Coder) {
	e.ID.Code(c)
	wire.Uint(c, &e.Nonce)
}

// fence gives the key of a call's fence. A player chooses its IDs and nonces, so the hash must keep it from another's keys.
func (e Earlier) fence(player string) RequestID {
	sum := sha256.Sum256([]byte(bigEndian(e.Nonce) + bigEndian(uint64(len(player))) + player + string(e.ID)))
	return e.keyOf(binary.BigEndian.Uint64(sum[:]))
}

// formerFence is where earlier releases kept a fence, whoever its caller was. None is written there now.
func (e Earlier) formerFence() RequestID { return e.keyOf(xxhash.Sum64String(string(e.ID)) ^ e.Nonce) }

// keyOf has the time of the request ID, so once a fence is forgotten the ID is refused as too old.
func (e Earlier) keyOf(hash uint64) RequestID {
	if _, timed := e.ID.time(); timed {
		return e.ID[:7] + "\x80\x00" + RequestID(bigEndian(hash)) // where a UUIDv7 has its version, it has 8
	}
	return e.ID + "\x00" + RequestID(bigEndian(hash))
}

func (r *Requests) findFence(keys Keys, fenced Earlier, player string) (*Record, bool) {
	if r.precede(fenced.ID) {
		return nil, false
	}
	if fence, ok := r.find(keys, fenced.fence(player)); ok {
		return fence, true
	}
	return r.find(keys, fenced.formerFence())
}

// CheckOrder gives the error of a write that is fenced off or out of turn.
func (r *Requests) CheckOrder(keys Keys, id RequestID, player string, order *Order) *call.Error {
	if order.Read && !mutant.On("write runs though its client takes it for a read") {
		return call.Errorf(call.OutOfTurn, "a deploy has turned this read into a write")
	}
	if order.Nonce == 0 {
		return nil
	}
	if fence, ok := r.findFence(keys, Earlier{id, order.Nonce}, player); ok && !mutant.On("fenced write runs") {
		code, detail, _ := strings.Cut(string(fence.Result), " ")
		return &call.Error{Code: call.Code(code), Detail: detail}
	}
	for _, earlier := range order.After {
		if !r.ended(keys, earlier, player) && !mutant.On("write overtakes an earlier one") {
			return call.Errorf(call.OutOfTurn, "an earlier write of this client has yet to run")
		}
	}
	return nil
}

func (r *Requests) ended(keys Keys, earlier Earlier, player string) bool {
	if _, ran := r.find(keys, earlier.ID); ran {
		return true
	}
	_, fenced := r.findFence(keys, earlier, player)
	return fenced
}

// Fence has every later attempt of a firm or given-up call refused with the error. If the call may be a repeat, the earlier calls are stopped too.
func (d *Draft) Fence(id RequestID, player string, order *Order, err *call.Error) {
	fence := Record{Result: []byte(string(err.Code) + " " + err.Detail)}
	if order.Firm || order.GivenUp {
		d.Record(Earlier{id, order.Nonce}.fence(player), fence)
	}
	if order.ProgramsID() {
		d.fenceWide(id, player, 0)
	}
}
