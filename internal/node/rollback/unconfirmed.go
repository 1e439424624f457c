package rollback

import (
	"math"
	"slices"

	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// A count can only be stored once a peer has synced, and to wait for that would put a write's syncs in series.
// Until then the node stores an unconfirmed write instead, and hands it to the peer if that restarts.

// UnconfirmedWrite says that a peer's voter may have been counted as holding a position.
type UnconfirmedWrite struct {
	Group    state.Group
	Voter    state.VoterID
	Position state.Position
}

// Code implements wire.Value.
func (cl *UnconfirmedWrite) Code(c *wire.Coder) {
	wire.String(c, &cl.Group)
	cl.Voter.Code(c)
	cl.Position.Code(c)
}

// UnknownMark is for an unconfirmed write on a peer whose mark this run has yet to hear.
const UnknownMark = turn.Mark(math.MaxUint64)

// unconfirmedWrites are those on one disk that lapse together. A peer has a few such batches, each with its own key, and they are used again.
type unconfirmedWrites struct {
	incarnation uint32
	until       turn.Mark
	encoded     []byte
	unsaved     bool
}

// batchBytes bounds what a turn writes again of an earlier turn's unconfirmed writes.
const batchBytes = 1024

func (b *unconfirmedWrites) Code(c *wire.Coder) {
	wire.Uint(c, &b.incarnation)
	wire.Uint(c, &b.until)
	wire.Bytes(c, &b.encoded)
}

func (b *unconfirmedWrites) lapsed(t *storedCount) bool {
	return b.incarnation < t.incarnation || b.incarnation == t.incarnation && b.until <= t.mark
}

func (g *Guard) openUnconfirmedWrites() {
	g.turns.Disk.Scan(keyspace.UnconfirmedWrites.Start(), keyspace.UnconfirmedWrites.End(), func(key, value []byte) bool {
		place, _ := keyspace.Split(key)
		p := g.peer(member.ID(place >> 32))
		p.unconfirmedWrites = append(p.unconfirmedWrites, unconfirmedWrites{})
		wire.MustDecode(slices.Clone(value), &p.unconfirmedWrites[len(p.unconfirmedWrites)-1])
		return true
	})
}

func (g *Guard) unconfirmed(unconfirmed *UnconfirmedWrite, until turn.Mark) {
	p := g.peer(unconfirmed.Voter.Node)
	i := slices.IndexFunc(p.unconfirmedWrites, func(b unconfirmedWrites) bool {
		return b.until == until && b.incarnation == unconfirmed.Voter.Incarnation && (b.unsaved || len(b.encoded) < batchBytes)
	})
	if i < 0 {
		if i = slices.IndexFunc(p.unconfirmedWrites, func(b unconfirmedWrites) bool { return b.lapsed(&p.storedCount) }); i < 0 {
			i, p.unconfirmedWrites = len(p.unconfirmedWrites), append(p.unconfirmedWrites, unconfirmedWrites{})
		}
		p.unconfirmedWrites[i] = unconfirmedWrites{unconfirmed.Voter.Incarnation, until, p.unconfirmedWrites[i].encoded[:0], false}
	}
	b := &p.unconfirmedWrites[i]
	b.encoded, b.unsaved = g.coder.Append(b.encoded, unconfirmed), true
	g.saveLater(p)
}

// unconfirmedOn gives the unconfirmed writes that a restarted peer must honour.
func (g *Guard) unconfirmedOn(p *peer) (all []UnconfirmedWrite) {
	for _, b := range p.unconfirmedWrites {
		for rest := b.encoded; len(rest) > 0 && !b.lapsed(&p.storedCount); {
			all = append(all, UnconfirmedWrite{})
			rest, _ = g.coder.Next(rest, &all[len(all)-1]) // this node's own encoding
		}
	}
	return all
}

// dateUnconfirmedWrites is for a frame that was made after this run began, whose mark therefore covers all that the peer told earlier runs.
func (g *Guard) dateUnconfirmedWrites(from frames.Sender) {
	p := g.peer(from.ID)
	for i := range p.unconfirmedWrites {
		if b := &p.unconfirmedWrites[i]; b.until == UnknownMark && b.incarnation == from.Incarnation {
			b.until, b.unsaved = mutant.Zero("unconfirmed writes lapse without a stored count", from.Synced), true
			g.saveLater(p)
		}
	}
}

func (g *Guard) saveUnconfirmedWrites(p *peer) {
	for i := range p.unconfirmedWrites {
		if b := &p.unconfirmedWrites[i]; b.unsaved {
			b.unsaved = false
			g.set(keyspace.UnconfirmedWrites, uint64(p.id)<<32|uint64(i), b)
		}
	}
}
