package route

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/state"
	"tagalong/internal/session"
	"tagalong/internal/wire"
)

// Outcome says what an entry should do with an Answer.
type Outcome uint8

// The outcomes.
const (
	Final    Outcome = iota
	Again            // Err says why it can't be done just now. If Node is set, another voter may do better
	Miss             // Node has no voter of the group
	Pending          // another answer will follow within Wait. With no Wait, the node that held the call has passed it on
	Writes           // the method has become a write, so the call has not run
	Direct           // Node owns the group, and takes this call from no edge
	Expired          // the write has come too late to run, and Epoch and Age say how late
	Recalled         // the sender has taken the call back. It never leaves the entry
)

// Answer is what comes back for a Call.
type Answer struct {
	Outcome Outcome
	Err     *call.Error
	Result  []byte
	Wait    time.Duration

	Node                            member.ID
	Level                           call.Level
	Epoch, Version, FunctionVersion uint64
	Saved                           call.Saved
	Token                           session.Token
	Deleted                         bool
	Age                             int64 // of a causal group, when the answer was made, for an Expiry
	Shareable                       bool  // as of a function.Outcome
	Blind                           bool  // only from an owner of the fifth release, and only passed on

	Entry   member.ID
	Number  uint64
	Tainted bool
	Path    call.Path
	ByEdge  bool // it was passed on for one
	Timing  call.Timing

	Created, MayHaveCreated, Absent bool // set by the entry
	Relayed                         bool // likewise: it has not come straight from Node
	Unanswered                      bool // likewise: another attempt has had no answer
}

// Kind implements wire.Message.
func (*Answer) Kind() wire.Kind { return wire.Answer }

// Code implements wire.Value.
func (m *Answer) Code(c *wire.Coder) {
	m.codeUntimed(c)
	codeTiming(c, &m.Timing)
}

func (m *Answer) codeUntimed(c *wire.Coder) {
	wire.Uint(c, &m.Outcome)
	CodeError(c, &m.Err)
	wire.Bytes(c, &m.Result)
	wire.Int(c, &m.Wait)
	wire.Fixed32(c, &m.Node)
	wire.Uint(c, &m.Level)
	wire.Uint(c, &m.Epoch)
	wire.Uint(c, &m.Version)
	wire.Uint(c, &m.FunctionVersion)
	wire.Uint(c, &m.Saved)
	m.Token.Code(c)
	wire.Int(c, &m.Age)
	wire.Fixed32(c, &m.Entry)
	wire.Fixed64(c, &m.Number)
	wire.Flags(c, &m.Deleted, &m.Blind, &m.Shareable, &m.Tainted, &m.ByEdge)
	wire.Uint(c, &m.Path)
	c.Require(func() bool { return !m.Deleted || m.Err != nil })
}

// CodeError codes an error that may be nil.
func CodeError(c *wire.Coder, p **call.Error) {
	present := *p != nil
	if wire.Flags(c, &present); !present {
		return
	}
	if *p == nil {
		*p = new(call.Error)
	}
	wire.String(c, &(*p).Code)
	wire.String(c, &(*p).Detail)
	wire.String(c, &(*p).Trace)
	wire.Flags(c, &(*p).MaybeApplied)
	if wire.Int(c, &(*p).RetryAfter); (*p).Code == call.StaleID {
		wire.Int(c, &(*p).StampMs)
	}
}

// Refusal is a final answer that changed nothing.
func Refusal(code call.Code, format string, args ...any) *Answer {
	return &Answer{Err: call.Errorf(code, format, args...)}
}

// NotNow is an answer that makes the entry try again, and is its client's if time runs out.
func NotNow(code call.Code, format string, args ...any) *Answer {
	return &Answer{Outcome: Again, Err: call.Errorf(code, format, args...)}
}

// Unwatchable answers a watch of a write, which would run again and again.
func Unwatchable(method string) *Answer {
	return Refusal(call.BadRequest, "%q is a write, and only a read can be watched", method)
}

// Ended answers for a group that was deleted.
func Ended(group state.Group) *Answer {
	return &Answer{Err: call.Errorf(call.NotFound, "group %q was deleted", group), Deleted: true}
}

// where asks a neighbour whether it has a voter of a group.
type where struct {
	Group  state.Group
	Number uint64
}

func (*where) Kind() wire.Kind { return wire.Where }
func (m *where) Code(c *wire.Coder) {
	wire.String(c, &m.Group)
	wire.Fixed64(c, &m.Number)
}

// hint answers a where, or tells of a move unasked.
type hint struct {
	where
	Route session.Route
}

func (*hint) Kind() wire.Kind { return wire.Hint }
func (m *hint) Code(c *wire.Coder) {
	m.where.Code(c)
	m.Route.Code(c)
}
