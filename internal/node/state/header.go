package state

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/member"
	"tagalong/internal/wire"
)

// Header is all of a state but its keys. It travels whole with every update.
type Header struct {
	Position Position
	// Base is the position of the last write that changed a key. Replicas with one Base hold the same keys,
	// so one that missed only takeovers catches up without a copy.
	Base     Position
	Checksum Checksum // of the keys

	Config    Config
	Published uint64       // the highest config number that the directory is known to hold
	Former    *[]member.ID // see FormerNodes and Dropped, or nil. They are rare, and a slice would fill each replica's memory

	Born       uint64 // random: tells this group from one of the same name in another cluster
	Level      call.Level
	Deleted    bool
	Busy       bool      // messages or timers are under way, so Wake is no more than a moment off
	Importing  bool      // an archive is being installed, or messages doubted, and no call may see the keys
	TakenFrom  member.ID // the owner before the last change, if that was a takeover
	Restored   bool      // an archive has been imported, so the keys hold a Lineage
	Failing    bool      // it keeps messages or timers that have failed
	Postponed  bool      // it may have OwedHooks
	Unwritten  bool      // no call has written it since it was born or emptied, whatever its other fields say
	Moves      uint32
	SkippedTo  uint32 // a later version than FunctionVersion, which takes the keys though they have missed a hook, or had one that it lacks
	Unmigrated uint16 // how many of FunctionVersion's migrations, from the last, the keys have yet to get
	Undone     bool   // a rollback has undone a postponed hook, which is among its OwedHooks if a deploy has brought it back
	Revocable  bool   // the config is joint, and no earlier ballot can have ended it (package paxos). False before version.Third
	TimeEra    uint16 // one more than the jumps that operators had accepted when Time was set. Zero if unknown, as before version.Third

	Attended   bool    // some player has a seat. False before version.Fourth
	HasBarrier bool    // a restore has reached it, so the keys hold a Barrier. False before version.Fourth
	History    History // the cluster's, when the group was last elected an owner. Zero before version.Fourth
	TakenAt    Instant // when it was TakenFrom that owner
	// WrittenAt dates the last write that raised Version, so that a restore or a deploy can tell what came after it.
	// An owner that knows its function to be closed leaves it, and one whose time is in doubt gives the latest that it may be. Zero if that write came before version.Fifth.
	WrittenAt Second

	Epoch, Version  uint64
	FunctionVersion uint64
	Bytes           int64
	Wake            int64 // when a timer, an expiry or a message is next due; zero if never. In Unix milliseconds, like all plain times here
	Time            int64 // the latest that a call has observed, or that work was planned from; see Now

	Requests Requests
	Backlog  Backlog // of changes, for its function's feed
}

// Code implements wire.Value.
func (h *Header) Code(c *wire.Coder) {
	h.Position.Code(c)
	h.Base.Code(c)
	h.codeAfterPositions(c)
}

// CodeUnder is Code in a message that has named a ballot.
func (h *Header) CodeUnder(c *wire.Coder, named *Ballot) {
	h.Position.CodeUnder(c, named)
	h.Base.CodeUnder(c, named)
	h.codeAfterPositions(c)
}

func (h *Header) codeAfterPositions(c *wire.Coder) {
	h.Config.Code(c)
	wire.Uint(c, &h.Published)
	h.codeFormer(c)
	wire.Fixed64(c, &h.Born)
	wire.Uint(c, &h.Level)
	minted, summed, timed, bulky := h.Requests.MintedHorizon != 0, h.Checksum != NoChecksum, h.Time != 0, h.Requests.Blocks != 0
	fed, skipped, dated := h.Backlog != Backlog{}, h.SkippedTo != 0, h.TimeEra != 0
	unmigrated, stamped, written := h.Unmigrated != 0, h.History != 0, h.WrittenAt != 0
	wire.Flags(c, &h.Deleted, &h.Busy, &minted, &h.Importing, &summed, &h.Restored, &h.Failing, &h.Postponed, &timed, &bulky, &h.Unwritten, &fed, &skipped, &h.Revocable, &dated, &h.Undone, &h.HasBarrier, &unmigrated, &stamped, &h.Attended, &written)
	if written {
		wire.Fixed32(c, &h.WrittenAt)
	} else {
		h.WrittenAt = 0
	}
	if stamped {
		wire.Uint(c, &h.History)
	} else {
		h.History = 0
	}
	if unmigrated {
		wire.Uint(c, &h.Unmigrated)
	} else {
		h.Unmigrated = 0
	}
	if dated {
		wire.Uint(c, &h.TimeEra)
	} else {
		h.TimeEra = 0
	}
	if skipped {
		wire.Uint(c, &h.SkippedTo)
	} else {
		h.SkippedTo = 0
	}
	if fed {
		h.Backlog.Code(c)
	} else {
		h.Backlog = Backlog{}
	}
	if bulky {
		wire.Uint(c, &h.Requests.Blocks)
	} else {
		h.Requests.Blocks = 0
	}
	if timed {
		wire.Int(c, &h.Time)
	} else {
		h.Time = 0
	}
	if minted {
		wire.Int(c, &h.Requests.MintedHorizon)
	}
	if summed {
		h.Checksum.Code(c)
	} else {
		h.Checksum = NoChecksum
	}
	wire.Uint(c, &h.Epoch)
	wire.Uint(c, &h.Version)
	wire.Uint(c, &h.Moves)
	wire.Uint(c, &h.TakenFrom)
	h.TakenAt.Code(c)
	wire.Uint(c, &h.FunctionVersion)
	wire.Int(c, &h.Bytes)
	wire.Int(c, &h.Wake)
	h.Requests.Code(c)
}

func (h *Header) codeFormer(c *wire.Coder) {
	var nodes []member.ID
	if !c.Reads() {
		nodes = h.former()
	}
	for i := range wire.Length(c, &nodes, 4) {
		wire.Fixed32(c, &nodes[i])
	}
	if c.Reads() {
		if h.Former = nil; len(nodes) > 0 {
			h.Former = new(nodes)
		}
	}
}

func (h *Header) former() []member.ID {
	if h.Former == nil {
		return nil
	}
	return *h.Former
}

// FormerNodes lists those that have lost their voters since the config was last published. In Former, a zero and the dropped backstops may follow them.
func (h *Header) FormerNodes() []member.ID {
	all := h.former()
	if end := slices.Index(all, 0); end >= 0 {
		return all[:end:end]
	}
	return all
}

// Dropped lists all that are to be released once it is: those, and the nodes that have lost a backstop.
func (h *Header) Dropped() []member.ID {
	return slices.DeleteFunc(slices.Clone(h.former()), func(node member.ID) bool { return node == 0 })
}

// DropVoter adds to the FormerNodes.
func (h *Header) DropVoter(node member.ID) {
	if voters := h.FormerNodes(); !slices.Contains(voters, node) {
		h.Former = new(slices.Insert(slices.Clone(h.former()), len(voters), node))
	}
}

// DropBackstop adds only to the Dropped. It needs version.Fifth.
func (h *Header) DropBackstop(node member.ID) {
	all := slices.Clone(h.former())
	for _, id := range []member.ID{0, node} {
		if !slices.Contains(all, id) {
			all = append(all, id)
		}
	}
	h.Former = &all
}

// Exists is false of a voter that has yet to receive any state.
func (h *Header) Exists() bool { return h.Config.Number > 0 }

// Settled reports whether no change of voters has work left.
func (h *Header) Settled() bool { return h.Exists() && h.Published == h.Config.Number }

// SnapshotBytes is about how much a copy of the whole state takes.
func (h *Header) SnapshotBytes() int64 { return h.Bytes + h.Requests.bytes() + int64(h.Backlog.Bytes) }

// WakeBy brings Wake forward to at, if it is later.
func (h *Header) WakeBy(at int64) {
	if at = min(max(at, 1), endOfTime); h.Wake == 0 || at < h.Wake {
		h.Wake = at
	}
}

// recheckMillis is how soon a group wakes again while it has work under way, in case its owner stops.
const recheckMillis = 1000

func (h *Header) recheck(now int64) {
	h.Busy = true
	h.WakeBy(now + recheckMillis)
}

// Due is Wake, unless a clock that was ahead has put off the work.
func (h *Header) Due(now int64) int64 {
	if h.Busy && h.Wake > now+3*recheckMillis || h.Wake != 0 && h.Ahead(now) {
		return now - 10*recheckMillis
	}
	return h.Wake
}

// Change sets or deletes one key. Changes are blind, so applying one twice does no harm.
type Change struct {
	Key     string
	Value   []byte
	Deleted bool
}

// Code implements wire.Value.
func (ch *Change) Code(c *wire.Coder) {
	ch.codeUnchecked(c)
	c.Require(func() bool { return ch.Deleted || wellFormed(ch.Key, ch.Value) })
}

func (ch *Change) codeUnchecked(c *wire.Coder) {
	wire.View(c, &ch.Key)
	wire.Bytes(c, &ch.Value)
	wire.Flags(c, &ch.Deleted)
}

// Size is about how much memory some changes take.
func Size(changes []Change) (bytes int) {
	for i := range changes {
		bytes += 48 + len(changes[i].Key) + len(changes[i].Value)
	}
	return bytes
}
