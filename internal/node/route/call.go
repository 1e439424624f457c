package route

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/node/directory"
	"tagalong/internal/node/state"
	"tagalong/internal/wire"
)

// Call is one attempt to reach a group's owner. Its own fields say what is asked, and stay the same through all attempts.
type Call struct {
	Group           state.Group
	Op              Op
	Method          string
	Argument        []byte
	ID              state.RequestID
	Caller          call.Caller
	Credential      call.Credential
	FunctionVersion uint64 // the least that may run it
	Order           state.Order
	Sent            int64  // of a read: Unix milliseconds that some clock had reached when it was made
	Began           uint64 // the entry's version of the catalog when the call began, by which a restore's barrier knows it
	MayWrite        bool   // the entry allows for a write, whatever its version of the function says
	UsedID          bool   // an earlier attempt, or another call, may have had its ID
	Latest          bool   // of a read: its caller may have seen or made a later owner's write, so no bounded answer will do
	Lazy            bool   // no player waits for it
	Onlooker        bool   // a read in bulk, which says nothing of where the group's players are
	Timed           bool   // its answer is to have a Timing
	Restores        bool   // of a hold, an import or a delete: it is a restore's, and Began is that restore's barrier
	SameMail        bool   // of an import: it is refused if the group's message counts are not the archive's. False before version.Fourth

	// Each of these is zero in a call that it doesn't concern.
	OutboxMessage OutboxMessage
	Causal        Causal
	Watch         Watch

	Envelope
	Attempt
}

// An Envelope takes a call to its owner, and its answer back. The nodes on the way fill it in.
type Envelope struct {
	Entry    member.ID
	Number   uint64           // among the entry's pending calls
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
}

// An Attempt is what the node that serves a call remembers of it, while it waits or runs. It never travels.
type Attempt struct {
	Arrived      time.Duration
	Run          Run            // if it is Timed
	Held         bool           // the entry has been told to wait
	Dated        bool           // a run of this write has used the time, and had no corroboration
	SameAt       state.Position // of a watch: the last state that was found to give Shown
	RerunAt      time.Duration  // of a watch: when it runs again, in case the time alone has changed its result
	RunsAlone    bool           // of a watch: it has waited in vain for another caller's slow run
	SkippedTicks int64          // of a timer
	Sounded      bool           // of a message: most of the voters have answered since it came
	Batch        *Batch         // of a message that came with others
	Found        *[]state.Group // of a player's write, once the directory has been asked: those of its receivers that exist, in order
}

// Causal is what a call to a causal group brings from its session and its entry's site.
type Causal struct {
	Past   state.Past
	Copied uint64 // the Seq of the base that the site held
	Raise  bool   // as in its request, unless that is a player's

	// Only an entry of the fifth release sets these.
	Follows  state.StreamPosition // the last write that is pending there, which must commit first
	Expiry   Expiry
	Receipts []state.StreamPosition // which are only passed on
}

// A Watch lets the owner hold a read back until there is news.
type Watch struct {
	For   time.Duration // how much longer
	After uint64        // the version that it waits to be passed
	Shown call.Digest   // the result that its watchers have
	// Several says that it stands for more callers than its own. It is false before version.Fifth.
	Several bool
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
	m.Causal.Past.Code(c)
	m.Order.Code(c)
	m.Causal.Follows.Code(c)
	m.Causal.Expiry.Code(c)
	if m.Op == Deliver {
		m.OutboxMessage.Code(c)
	}
	if wire.Int(c, &m.Watch.For); m.Watch.For > 0 {
		wire.Uint(c, &m.Watch.After)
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
	wire.Flags(c, &m.Lazy, &m.MayWrite, &m.Elect, &m.Tainted, &m.Presumed, &m.Latest, &m.Restores, &m.Onlooker, &m.UsedID, &m.Timed, &m.SameMail, &m.Watch.Several)
	wire.Uint(c, &m.Began)
	wire.Uint(c, &m.Path)
	causal := m.Causal.Copied != 0 || len(m.Causal.Receipts) > 0
	stamped := m.Causal.Raise || len(m.Causal.Past.Sheets) > 0
	stops, credential := len(m.Order.Stops) > 0, m.Credential.Name != "" || stamped
	if wire.More(c, m.Watch.Shown != "" || causal || stops || credential) {
		wire.String(c, &m.Watch.Shown)
	}
	if wire.More(c, causal || stops || credential) {
		wire.Uint(c, &m.Causal.Copied)
		wire.Slice(c, &m.Causal.Receipts)
	}
	if wire.More(c, stops || credential) {
		state.CodeStops(c, &m.Order.Stops)
	}
	if wire.More(c, credential) {
		wire.String(c, &m.Credential.Name)
		wire.Uint(c, &m.Credential.Since)
	}
	if wire.More(c, stamped) {
		wire.Flags(c, &m.Causal.Raise)
		m.Causal.Past.Sheets.Code(c)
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
