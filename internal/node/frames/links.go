// Package frames carries messages between nodes, many to a frame.
package frames

import (
	"context"
	"math"
	"time"

	"tagalong/internal/member"
	"tagalong/internal/node/turn"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

const (
	frameBytes = 256 << 10 // a fuller outbox is sent without waiting for the turn's end
	heldBytes  = 1 << 20   // of messages kept for a peer that has yet to vouch
)

// Gate keeps an old copy of a disk from speaking, or being heard.
type Gate interface {
	OwnIncarnation() uint32
	// Tag gives the proof that this run has shown a mark.
	Tag(turn.Mark) uint64
	// Sight hears of every frame.
	Sight(Sender)
	// Admits and VouchedBy say whether guarded messages may come from a peer, and go to it.
	Admits(Sender) bool
	VouchedBy(member.ID) bool
}

// Watcher judges who is up.
type Watcher interface {
	// HeardFrom hears of every frame, and in how many milliseconds it promises the next. PromiseTo gives this node's.
	HeardFrom(peer member.ID, promise uint8)
	PromiseTo(member.ID) uint8
	Up(member.ID) bool
}

// Links connects one node to the others.
type Links struct {
	*Inbox
	Self member.ID

	// Every frame tells its receiver these.
	Version        version.Cluster
	CatalogVersion uint64
	Pressed        bool
	Short          bool // of disk space
	OwnStrain      time.Duration

	short []member.ID // the peers whose last frames said so

	NewestCatalog uint64 // the highest CatalogVersion that a peer has shown

	OnCatalog func(peer member.ID, version uint64)
	OnGap     func(peer member.ID) // a frame has come before an earlier one, which is probably lost
	// Trace, unless nil, hears of each message that is handled while the node traces.
	Trace  func(from member.ID, msg wire.Message)
	Frames uint64 // received

	turns          *turn.Turns
	gate           Gate
	watcher        Watcher
	firstMark      turn.Mark
	queued         []*peer
	flushBy        turn.Deadline // the soonest of those
	frame, message []byte        // scratch
	undurable      undurable
	coder          wire.Coder
	tracing        bool
	loss           lossRate
	peers          *Peers[peer]
}

type peer struct {
	id         member.ID
	name       string
	outbox     []byte
	held       []byte // until it has vouched
	pass       uint64 // that it then gave
	queued     bool
	flushBy    turn.Deadline
	spokenAt   time.Duration
	urgedAt    time.Duration
	framesSent uint64
	run        uint64 // as of its last frame
	loss       lossRate
	seen       repeats
	pressed    bool
	strain     uint8 // ms
}

// New makes the links of the named node. The caller connects them, and sets their callbacks, before the turn ends.
func New(t *turn.Turns, name string) *Links {
	l := &Links{Inbox: new(Inbox), Self: member.IDOf(name), turns: t, firstMark: t.Dirty(), tracing: t.Log.Enabled(context.Background(), LevelTrace)}
	l.peers = NewPeers(func(id member.ID) *peer { return &peer{id: id} })
	l.peer(l.Self).name = name
	if l.tracing {
		l.heard = l.traceHeard
	}
	return l
}

// Connect names the two that see every frame.
func (l *Links) Connect(gate Gate, watcher Watcher) {
	l.gate, l.watcher, l.Admit = gate, watcher, gate.Admits
}

// UpdateTwin makes a shallow copy for a detached lane, whose turns it is given.
func (l *Links) UpdateTwin(to *Links, t *turn.Turns) {
	peers := l.peers.UpdateTwin(to.peers, t)
	*to = *l
	to.turns, to.peers = t, peers
}

// Close ends the run: it sends what is urgent, and then hears and says no more.
func (l *Links) Close() {
	l.Flush()
	l.firstMark = math.MaxUint64
}

func (l *Links) stopped() bool { return l.firstMark == math.MaxUint64 }

func (l *Links) peer(id member.ID) *peer { return l.peers.Get(id) }

// Learn makes a peer reachable.
func (l *Links) Learn(name, address string) {
	l.peer(member.IDOf(name)).name = name
	l.turns.Network.Learn(name, address)
}

// Name gives a peer's name, or "" if it isn't known.
func (l *Links) Name(id member.ID) string { return l.peers.Peek(id).name }

// IsRegional reports whether this node, or a peer that has been heard from, is a regional by its certificate.
func (l *Links) IsRegional(id member.ID) bool { return l.turns.Authority.Regional(l.Name(id)) }

// Known lists all the nodes that are known, in a fixed order. The caller must not change it.
func (l *Links) Known() []member.ID { return l.peers.ids }

// SpokenAt is when a peer was last sent a prompt frame.
func (l *Links) SpokenAt(id member.ID) time.Duration { return l.peer(id).spokenAt }

// UrgedAt is when a peer was last sent work that couldn't wait.
func (l *Links) UrgedAt(id member.ID) time.Duration { return l.peer(id).urgedAt }

// SaysPressed reports whether a peer's last frame said that it is under pressure.
func (l *Links) SaysPressed(id member.ID) bool { return l.peers.Peek(id).pressed }

// Strain is how long work lately waited at a peer, as of its last frame.
func (l *Links) Strain(id member.ID) time.Duration {
	return time.Duration(l.peers.Peek(id).strain) * time.Millisecond
}
