package call

// OutOfTurn refuses a write that has overtaken one which it must follow. Only a call with an Order gets it.
const OutOfTurn Code = "out_of_turn"

// MaxAfter bounds the calls that one Order names.
const MaxAfter = 32

const (
	// MaxStops bounds an Order's Stops. A write that has so many only stores them, and is out of turn, since there may be more.
	MaxStops = 32
	// AnyID, among them, stands for all of the caller's request IDs.
	AnyID = ""
)

// Order is a write's place among its client's writes to one group. Reads ignore it, and the zero Order asks for nothing.
type Order struct {
	// Nonce is the same for all attempts of a call, and tells them from a later call that repeats its request ID.
	Nonce uint64
	// After names earlier calls that were unanswered when this attempt was sent. Each must have run, or been fenced off.
	After []Earlier
	// Stops are the request IDs of repeats that have failed. Once this write has run, no attempt under them that was sent before can.
	Stops []string
	// Firm has a refusal fence the call off, so that those behind it can go on.
	Firm bool
	// GivenUp says that the client no longer wants the write, only to be sure that it can't land later.
	GivenUp bool
	// CallOff, with GivenUp, has even a causal group fence the call off and not run it. So any write's method will do, and no argument is needed.
	CallOff bool
	// Unsure says that the client doesn't know whether the method writes. It is out of turn if a deploy has turned that from
	// a read into a write, since another attempt may have been answered as the read.
	Unsure bool
	// NeverSure, with GivenUp, says that the call's ID was made for it, and that each attempt was Unsure and had this method.
	// If that is a read and has never been a write, no attempt can write under any version, so the entry settles the call.
	NeverSure bool
	// Read, with no Nonce, says that the client takes the call for a read, and has given it no place. If it is a write, it is out of turn.
	Read bool
}

// Earlier names a call by its request ID and its Order's Nonce.
type Earlier struct {
	ID    string
	Nonce uint64
}
