// Package rollback keeps an old copy of a disk from taking back its votes.
//
// A node that starts from one can't tell, so its peers do. Whoever relies on a vote first stores how far the voter's disk was
// synced (storedcounts.go), or an unconfirmed write in its place (unconfirmed.go), and a restarted node votes only once they have vouched for it.
// Those that it has forgotten are summoned (summons.go). One that is away may be excused (shutdown.go, watermark.go, promises.go, trusted.go). A witness may go back
// too (uncleanstarts.go). Seencounts.go, hearing.go, copied.go and wentback.go narrow what a majority of old disks, or old memory, can do.
// Tags.go keeps a peer from making its stored count up. docs/internals/protocol.md has the argument.
package rollback

import (
	"time"

	"tagalong/internal/env"
	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// Network is what a Guard needs of its node's links.
type Network interface {
	Send(to member.ID, msg wire.Message)
	// Release lets guarded messages go to a peer that has vouched for this run, in frames that carry its pass.
	Release(to member.ID, pass uint64)
	Name(member.ID) string
	IsRegional(member.ID) bool
	Up(member.ID) bool
	Isolated() bool
	Probe(member.ID)
	// Near lists the peers that hear from this node even if they share no group.
	Near() []member.ID
}

// Guard is one run's knowledge of its own disk and of its peers'.
type Guard struct {
	Incarnation uint32 // zero until the node has joined
	Leaving     bool   // it has called the roll, and will stop
	Blind       bool   // to peers' last seen counts of this disk, in the simulator

	OnOldDisk func(reason string)
	// OnUnconfirmed honours a peer's unconfirmed writes on this disk, and gives the mark that covers what it wrote.
	OnUnconfirmed func(holder state.VoterID, unconfirmedWrites []UnconfirmedWrite) turn.Mark
	// ShortcutWrites gives the unconfirmed writes on a peer that the guard doesn't keep.
	ShortcutWrites func(peer member.ID) []UnconfirmedWrite
	OldDisks       OldDisks

	views []*View

	turns                              *turn.Turns
	net                                Network
	self                               member.ID
	from                               turn.Mark // the last of earlier runs
	witnessed                          turn.Mark
	awaited                            []*peer // asked to vouch
	unsaved                            []*peer // whose stored count or unconfirmed writes this turn has changed
	hearing                            hearing
	strangers                          Excuse // of the peers that no run has met
	tags                               tags
	uncleanStarts, uncleanStartsBefore uncleanStarts
	losses                             uint64 // see Losses

	copied, broken, stoppedCleanly bool // of this run's start
	whole                          bool // the disk then held all that it had said
	wentBack                       bool // for certain, and not every fellow voter has vouched since
	outnumbering                   outnumbering

	history state.History

	watermark                    *env.Watermark // may be nil
	promises                     promises
	ready                        *shutdownRecord // as stored for a crash
	wholeRun                     uint64          // the last, if the disk holds all that it has said
	shutdownRecordStale, stopped bool

	introducedAt, saveSeenCountsAt time.Duration

	key, record []byte // scratch
	coder       wire.Coder
	peers       *frames.Peers[peer]
}

// New reads what earlier runs have stored. The caller sets the callbacks before the turn ends.
func New(t *turn.Turns, self member.ID, net Network, inbox *frames.Inbox) *Guard {
	g := &Guard{turns: t, net: net, self: self, from: t.Synced()}
	g.peers = frames.NewPeers(func(id member.ID) *peer { return &peer{id: id} })
	g.peers.Keeps(&g.awaited, &g.unsaved, &g.hearing.unheard, &g.hearing.answered)
	inbox.Admit = g.Admits
	frames.Handle(inbox, g.onIntroduce)
	frames.Handle(inbox, g.onVouch)
	frames.Handle(inbox, g.onNote)
	g.openStoredCount()
	g.openTags()
	g.openUnconfirmedWrites()
	g.openSeenCounts()
	g.openBirth()
	g.openWentBack()
	var synced bool
	last := g.storedShutdownRecord()
	g.wholeRun, synced = g.openWatermark(last)
	whole := g.wholeRun
	if whole == 0 && g.trustsDisk(last) {
		whole, synced = last.needs, true
	}
	g.whole = whole != 0
	g.openUncleanStarts(synced)
	g.openShutdownRecord(last, whole)
	g.shutdownRecordStale = true
	g.tickWatermark()
	return g
}

// Tick does the guard's timed work.
func (g *Guard) Tick() {
	g.tickAwaited()
	g.tickHearing()
	g.tickWentBack()
	g.tickTags()
	g.tickSeenCounts()
	g.tickWatermark()
}

// OwnIncarnation implements frames.Gate.
func (g *Guard) OwnIncarnation() uint32 { return g.Incarnation }

// Retire records that a node's disks before the given incarnation will never count again.
func (g *Guard) Retire(id member.ID, before uint32) {
	p := g.peer(id)
	if before > max(p.firstLive, 1) {
		g.losses++
	}
	p.firstLive = before
}

// Retired reports whether a node's disk has been replaced or removed.
func (g *Guard) Retired(id member.ID, incarnation uint32) bool {
	return incarnation < g.peers.Peek(id).firstLive
}

// Lost reports whether a disk is gone that could have known this one to be old, and has not vouched for it. A later disk's word is no substitute.
func (g *Guard) Lost(id member.ID, incarnation uint32) bool {
	if incarnation == AnyDisk {
		incarnation = 1
	}
	p := g.peers.Peek(id)
	spoke := p.vouchedBy.disk > 0 && p.vouchedBy.disk <= incarnation
	return id != g.self && !spoke && (p.vouched || incarnation < p.firstLive)
}

// Empty reports whether a node was last heard on a disk that has yet to join.
func (g *Guard) Empty(id member.ID) bool { return g.peers.Peek(id).empty }

// Losses rises whenever a disk may have become Lost.
func (g *Guard) Losses() uint64 { return g.losses }

func (g *Guard) peer(id member.ID) *peer { return g.peers.Get(id) }

func (g *Guard) names(of func(*peer) bool) (names []string) {
	for _, p := range g.peers.All {
		if of(p) && g.net.Name(p.id) != "" {
			names = append(names, g.net.Name(p.id))
		}
	}
	return names
}

// eachStored visits the records of a space that is numbered by peer.
func (g *Guard) eachStored(space keyspace.Space, visit func(p *peer, record []byte)) {
	g.turns.Disk.Scan(space.Start(), space.End(), func(key, value []byte) bool {
		id, _ := keyspace.Split(key)
		visit(g.peer(member.ID(id)), value)
		return true
	})
}

func (g *Guard) set(space keyspace.Space, n uint64, record wire.Value) {
	g.key, g.record = space.AppendNumbered(g.key[:0], n, ""), g.coder.Append(g.record[:0], record)
	g.turns.Disk.Set(g.key, g.record)
}
