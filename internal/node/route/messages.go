package route

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/state"
	"tagalong/internal/session"
	"tagalong/internal/wire"
)

// Call is one attempt to reach a group's owner.
type Call struct {
	Group           state.Group
	Op              Op
	Method          string
	Argument        []byte
	ID              state.RequestID
	Caller          call.Caller
	Credential      call.Credential
	FunctionVersion uint64        // the least that may run it
	OutboxMessage   OutboxMessage // if Op is Deliver
	Past            state.Past
	Order           state.Order
	Watch           time.Duration          // how long a read may still be held back
	After           uint64                 // the version that it waits to be passed
	Shown           call.Digest            // the result that its watchers have
	Sent            int64                  // of a read: Unix milliseconds that some clock had reached when it was made
	UsedID          bool                   // an earlier attempt, or another call, may have had its ID
	Latest          bool                   // of a read: its caller may have seen or made a later owner's write, so no bounded answer will do
	Raise           bool                   // as in its request, unless that is a player's
	Lazy            bool                   // no player waits for it
	Began           uint64                 // the entry's version of the catalog when the call began, by which a restore's barrier knows it
	Onlooker        bool                   // a read in bulk, which says nothing of where the group's players are
	Restores        bool                   // of a hold, an import or a delete: it is a restore's, and Began is that restore's barrier
	SameMail        bool                   // of an import: it is refused if the group's message counts are not the archive's. False before version.Fourth
	MayWrite        bool                   // the entry allows for a write, whatever its version of the function says
	Follows         state.StreamPosition   // the last write that is pending at an entry of the fifth release, which must commit first
	Copied          uint64                 // the Seq of the base that the entry's site held
	Expiry          Expiry                 // likewise only from such an entry
	Receipts        []state.StreamPosition // likewise, and only passed on
	Timed           bool                   // its answer is to have a Timing

	Entry    member.ID
	Number   uint64
	Timeout  time.Duration    // how long the entry will wait
	Birth    *directory.Entry // of a group whose voters may not have heard of it
	Presumed bool             // Birth is from the group's name, and the directory may not hold it
	Via      member.ID        // the answer goes back through this node
	Gone     member.ID        // this node has said that it has no voter, or no quorum
	ReadAck  state.ReadAck    // of the entry's voter, to a read

	Hops    uint8
	Ballot  state.Ballot // the highest known to the voters that passed it on
	Elect   bool         // one of them asks the receiver to take over if need be
	Tainted bool         // an owner has written for it, and couldn't commit
	Path    call.Path
	Edge    member.ID // the last that it has come through, if it is an operator's or to a system group

	// These don't travel.
	Arrived      time.Duration
	Run          Run            // if it is Timed
	Held         bool           // the entry has been told to wait
	Dated        bool           // a run of this write has used the time, and had no witness of it
	SameAt       state.Position // the last state that was found to give Shown
	RerunAt      time.Duration  // when a held read runs again, in case the time alone has changed its result
	SkippedTicks int64          // of a timer
	Sounded      bool           // of a message: most of the voters have answered since it came
	Batch        *Batch         // of a message that came with others
	Found        *[]state.Group // of a player's write, once the directory has been asked: those of its receivers that exist, in order
}

// Kind implements wire.Message.
func (*Call) Kind() wire.Kind { return wire.Call }

// Code implements wire.Value.
func (m *Call) Code(c *wire.Coder) {
	wire.String(c, &m.Group)
	wire.Uint(c, &m.Op)
	wire.String(c, &m.Method)
	wire.Bytes(c, &m.Argument)
	m.ID.Code(c)
	wire.Uint(c, &m.Caller.Kind)
	wire.String(c, &m.Caller.ID)
	wire.Uint(c, &m.FunctionVersion)
	m.Past.Code(c)
	m.Order.Code(c)
	m.Follows.Code(c)
	m.Expiry.Code(c)
	if m.Op == Deliver {
		m.OutboxMessage.Code(c)
	}
	if wire.Int(c, &m.Watch); m.Watch > 0 {
		wire.Uint(c, &m.After)
	}
	wire.Int(c, &m.Sent)
	wire.Fixed32(c, &m.Entry)
	wire.Fixed64(c, &m.Number)
	wire.Int(c, &m.Timeout)
	wire.Optional(c, &m.Birth)
	wire.Uint(c, &m.Via)
	wire.Uint(c, &m.Gone)
	wire.Uint(c, &m.Edge)
	m.ReadAck.Code(c)
	wire.Uint(c, &m.Hops)
	m.Ballot.Code(c)
	wire.Flags(c, &m.Lazy, &m.MayWrite, &m.Elect, &m.Tainted, &m.Presumed, &m.Latest, &m.Restores, &m.Onlooker, &m.UsedID, &m.Timed, &m.SameMail)
	wire.Uint(c, &m.Began)
	wire.Uint(c, &m.Path)
	causal := m.Copied != 0 || len(m.Receipts) > 0
	stamped := m.Raise || len(m.Past.Sheets) > 0
	stops, credential := len(m.Order.Stops) > 0, m.Credential.Name != "" || stamped
	if wire.More(c, m.Shown != "" || causal || stops || credential) {
		wire.String(c, &m.Shown)
	}
	if wire.More(c, causal || stops || credential) {
		wire.Uint(c, &m.Copied)
		wire.Slice(c, &m.Receipts)
	}
	if wire.More(c, stops || credential) {
		state.CodeStops(c, &m.Order.Stops)
	}
	if wire.More(c, credential) {
		wire.String(c, &m.Credential.Name)
		wire.Uint(c, &m.Credential.Since)
	}
	if wire.More(c, stamped) {
		wire.Flags(c, &m.Raise)
		m.Past.Sheets.Code(c)
	}
}

// Expiry is the age of a group, in one epoch, past which a write may not run, since its site may have run it by then. The zero Expiry is none.
type Expiry struct {
	Epoch uint64
	Age   int64 // as in state.Requests
}

// Code implements wire.Value.
func (x *Expiry) Code(c *wire.Coder) {
	if wire.Int(c, &x.Age); x.Age != 0 {
		wire.Uint(c, &x.Epoch)
	}
}

// Passed reports whether a write has expired for an owner. No other epoch's age says anything of it.
func (x *Expiry) Passed(epoch uint64, age int64) bool {
	return x.Age != 0 && (epoch != x.Epoch || age > x.Age)
}

// RelayedFrom reports whether a node's answers to the call go through a third.
func (m *Call) RelayedFrom(node member.ID) bool {
	return m.Entry != node && m.Via != 0 && m.Via != node && m.Via != m.Entry
}

// Player is the ID of the player who makes the call, if one does.
func (m *Call) Player() string { return m.Caller.Player() }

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
