// Package env declares all that a node needs from the world, so that one node runs on a machine and in a simulator alike.
//
// A node works in turns, one at a time. In a turn its host hands it any number of events (frames, calls,
// callbacks) and then calls its EndTurn. The node uses its Env only within a turn, and is called back only within a later one.
package env

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
)

// Env is a node's world.
type Env struct {
	Clock     Clock
	Network   Network
	Disk      Disk
	Runner    function.Runner
	Host      Host
	Authority Authority
	Outbound  Outbound   // nil at an edge
	Rand      *rand.Rand // must differ from run to run
	Log       *slog.Logger
	Threads   Threads // nil gives the node one lane
	Title     Title   // nil where no two processes can have one name
	// OldDiskNote is nil where no disk is put back.
	OldDiskNote OldDiskNote
	// TrustDisk is the operator's word that the Disk is never put back, and keeps what it has synced.
	TrustDisk bool
	// FunctionLog, unless nil, adds a line to those that a function's developer reads.
	FunctionLog func(group call.Group, method, text string)
	// TokenEnded, unless nil, reports whether this node knows a token to have ended since its entry let the caller in. Any lane may call it.
	TokenEnded func(call.Credential, call.Caller) bool
	// KnowsPlayers, unless nil, reports whether this node would have heard of all but the last minutes' bans and deploys. Any lane may call it.
	KnowsPlayers func() bool
	// MostSteps, unless zero, makes a node panic once a turn has put off so many steps in a row. A test sets it, to find a step that repeats without progress.
	MostSteps int
	// ChecksTwins makes a node panic if a lane's copy of a peer's record is out of date. A test sets it.
	ChecksTwins bool
	// Visited, unless nil, is told of each visit to a thing that waits. A test sets it, to find work that grows with their number. Any lane may call it.
	Visited func()
}

// Clock tells the time.
type Clock interface {
	// Now is monotonic, counts time spent paused or suspended, and is within an eighth of the true rate. It is read afresh on each use.
	Now() time.Duration
	// Wall may be wrong, and may step.
	Wall() time.Time
}

// Priority separates traffic that must not wait for each other.
type Priority uint8

// Bulk yields to Prompt.
const (
	Prompt Priority = iota
	Bulk
)

// MaxFrameBytes bounds a frame. It fits a write that replaces all of a full group's keys, and their entries in the index, and keeps the largest result.
const MaxFrameBytes = 48 << 20

// Network carries frames between authenticated nodes. It may lose, delay and reorder them,
// and may repeat one to the same run of its receiver. It never alters one.
type Network interface {
	// Learn gives a peer's address. A peer that has sent to this node can be answered without it.
	Learn(peer, address string)
	// Send never blocks, and doesn't keep frame.
	Send(peer string, priority Priority, frame []byte)
	// LostPackets reports whether Prompt frames to a peer have had to wait for a lost packet since this was last asked.
	// The priorities don't wait for each other's.
	LostPackets(peer string) bool
}

// Most keys are in a slot: SlotSpace, eight bytes that number the slot, one for the key's kind, and a name.
// A Disk may count on this for speed: scans mostly stay within a kind of one slot, or within one other first byte.
const (
	SlotSpace       = 'd'
	SlotPrefixBytes = 9
	// FirstRecordKind and the kinds after it are request records, which are many and seldom read.
	FirstRecordKind = 't'
	// ColdNames is where those begin in fact. The few records before it are looked for by every write, so they are worth caching.
	ColdNames = string(FirstRecordKind) + "\x01"
	// ScheduleSpace and ReleaseSpace list work to come, and are scanned often. Their keys go on with a time or a peer, in eight bytes.
	ScheduleSpace, ReleaseSpace = 'w', 'q'
)

// BirthKey is where a node stores its DiskBirth. A Disk deletes it if it may have lost a synced turn, and so is taken for a copy.
const BirthKey = 'b'

// Reader reads ordered keys. The slices it gives are valid until its next use, and must not be changed.
type Reader interface {
	Get(key []byte) (value []byte, ok bool)
	// Scan visits from <= key < to in order, until visit returns false. Visit must not use the Reader or its Disk.
	Scan(from, to []byte, visit func(key, value []byte) bool)
}

// Snapshot is a Reader frozen in time, which one other goroutine may use.
type Snapshot interface {
	Reader
	// Crowded reports whether earlier snapshots keep as many old writes in memory as they should. It is for the turn that took this one.
	Crowded() bool
	Close()
}

// Disk is an ordered store that reads its own writes at once, and copies the slices it is given.
// A crash keeps the writes of some first turns, each turn whole, and among them every synced one.
// A disk that fails stops the node rather than return an error.
type Disk interface {
	Reader
	Set(key, value []byte)
	Delete(key []byte)
	DeleteRange(from, to []byte)
	Snapshot() Snapshot
	// Sync calls done once all writes up to the end of this turn are durable. The node has one Sync in flight at most.
	Sync(done func())
}

// Unreadable is what a node panics with when its Disk gives a record that it can't decode.
type Unreadable struct{ Record string }

func (u Unreadable) Error() string { return "a stored " + u.Record + " is malformed" }

// Title guards a node's name against a second box that runs under it.
type Title interface {
	// Claim comes before the node has the root record its disk in place of the holder's, who is zero for a new name. It calls granted, or stops the node.
	Claim(holder member.Member, disk uint64, granted func())
	// Hold says that the root has recorded this run.
	Hold()
}

// Watermark is how far a run has relied on its disk. A crash may come between the writes of two fields.
type Watermark struct{ Run, Synced, Promised uint64 }

// OldDiskNote says, from run to run, that the disk has gone back. It is kept beside the Disk, where an operator can delete it.
type OldDiskNote interface {
	WentBack() bool
	SetWentBack(bool)
	// Stamp is that with which an operator has last accepted a loss, or empty.
	Stamp() string
	// StampedAt is when that was, in Unix milliseconds by the operator's machine. It is zero if an earlier release did it.
	StampedAt() int64
}

// PromiseLog holds the promises that a run has made ahead of its disk, in a page for each sync that they await.
type PromiseLog struct {
	Run, Unlogged uint64 // the second is the last sync that some await for which there was no room
	Pages         [2]struct {
		Mark, Length      uint64
		UnconfirmedWrites [16 << 10]byte
	}
}

// Host is the program around the node.
type Host interface {
	// Condemn says that the disk is an old copy or was retired. The node has stopped;
	// the host sets the disk aside and starts a new node on an empty one.
	Condemn(reason string)
	// DiskBirth identifies the files that the disk is kept in. A copy of them has another, unless it is of their whole volume.
	DiskBirth() uint64
	// Watermark gives memory that outlasts the process, and is never copied with the disk, or nil. It is zero at first, and after a boot.
	Watermark() *Watermark
	// PromiseLog gives more such memory, or nil. Either may be lost without the other.
	PromiseLog() *PromiseLog
	// Health reports a change in the verdict on a peer or, under the node's own name, on whether it hears any peer.
	Health(node string, up bool)
	// Backlog is how long the oldest event has waited for its turn.
	Backlog() time.Duration
	// Answer serves a peer's Query.
	Answer(from string, question []byte) []byte
}
