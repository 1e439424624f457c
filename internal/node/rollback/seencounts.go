package rollback

import (
	"slices"
	"time"

	"tagalong/internal/node/frames"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// Stored count is kept only by those who rely on a vote, and they may all be out, or put back themselves. But every frame says
// how far its sender's disk is synced, so any node that has heard from a disk can expose an older copy of it.
// No vote waits for a last seen count to be stored: it is written now and then, and rides on some other sync.

const saveSeenCountsEvery = time.Second

// seenCount is the latest state of a peer's disk that any frame has shown.
type seenCount struct {
	incarnation uint32
	run         uint64
	mark        turn.Mark
	tag         uint64
}

func (s *seenCount) Code(c *wire.Coder) {
	wire.Uint(c, &s.incarnation)
	wire.Fixed64(c, &s.run)
	if wire.Uint(c, &s.mark); wire.More(c, true) {
		wire.Fixed64(c, &s.tag)
	}
}

func (g *Guard) openSeenCounts() {
	g.eachStored(keyspace.SeenCounts, func(p *peer, record []byte) {
		wire.MustDecode(record, &p.seenCount)
		p.savedSeenCount = p.seenCount
	})
}

// Sight notes what a frame shows. It lets a new run replace what an earlier one has shown only once that has been put to it, as its pass proves.
func (g *Guard) Sight(from frames.Sender) {
	p := g.peer(from.ID)
	if p.empty = from.Incarnation == 0; !p.vouched {
		g.VouchedBy(p.id) // it may be a fellow voter one day, or be one that an old disk has forgotten
	}
	if p.vouchedBy == (presence{run: from.Run}) { // it had yet to join
		p.vouchedBy.disk = from.Incarnation
	}
	seen, t := &p.seenCount, &p.storedCount
	switch {
	case from.Incarnation == seen.incarnation && from.Run == seen.run:
		if from.Synced < seen.mark {
			g.challenge(p)
		} else {
			seen.mark, seen.tag = from.Synced, from.Tag
		}
	case from.Incarnation < seen.incarnation:
	case from.Incarnation > seen.incarnation, from.Run == t.passRun && from.Pass == t.pass, mutant.On("new run wipes a last seen count"):
		*seen = seenCount{from.Incarnation, from.Run, from.Synced, from.Tag}
	}
}

// challenge answers a frame that is behind an earlier one of its run. Mostly it was only overtaken. But a machine that is put back
// together with its memory goes on in the same run, and so asks nobody.
func (g *Guard) challenge(p *peer) {
	if now := g.turns.Now(); now >= p.challengeAt {
		p.challengeAt = now + introduceEvery
		g.net.Send(p.id, &vouch{seenCount: p.seenCount})
	}
}

func (g *Guard) tickSeenCounts() {
	if now := g.turns.Now(); now >= g.saveSeenCountsAt {
		g.saveSeenCountsAt = now + saveSeenCountsEvery
		g.shutdownRecordStale = true // a peer may have restarted
		g.saveSeenCounts()
	}
}

func (g *Guard) saveSeenCounts() {
	for _, p := range g.peers.All {
		if p.seenCount != p.savedSeenCount && !mutant.On("last seen count isn't stored") {
			g.peer(p.id).savedSeenCount = p.seenCount
			g.set(keyspace.SeenCounts, uint64(p.id), &p.seenCount)
		}
	}
}

// lacks reports whether a state is said to be of this disk, and the disk doesn't hold it.
func (g *Guard) lacks(seen seenCount) bool {
	if seen.incarnation != g.Incarnation || g.Incarnation == 0 || seen.mark == 0 || mutant.On("old disk goes unnoticed") {
		return false
	}
	reached, known := g.turns.Reached(seen.run)
	return !known || reached < seen.mark
}

// accused reports whether a peer names a state that this disk lacks, and gives the disk up if that is to be believed.
// If not, the peer has merely failed to vouch, which is safe whoever is right.
func (g *Guard) accused(p *peer, states ...seenCount) bool {
	states = slices.DeleteFunc(states, func(seen seenCount) bool { return !g.lacks(seen) })
	switch {
	case slices.ContainsFunc(states, func(seen seenCount) bool { return g.believes(p, seen) }):
		g.OnOldDisk(g.net.Name(p.id) + " has seen a later state of this node's disk")
	case len(states) > 0 && !p.disbelieved:
		p.disbelieved = true
		g.turns.Log.Error("a peer says, with no proof, that this node's disk is old: if an old copy was put back here, start the node on an empty folder; "+
			"if not, revoke the peer", "peer", g.net.Name(p.id))
	}
	return len(states) > 0
}
