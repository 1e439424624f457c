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

// Testimony can only be stored once a peer has synced, and to wait for that would put a write's syncs in series.
// Until then the node stores a claim instead, and hands it to the peer if that restarts.

// Claim says that a peer's seat may have been counted as holding a stamp.
type Claim struct {
	Group state.Group
	Seat  state.SeatID
	Stamp state.Stamp
}

// Code implements wire.Value.
func (cl *Claim) Code(c *wire.Coder) {
	wire.String(c, &cl.Group)
	cl.Seat.Code(c)
	cl.Stamp.Code(c)
}

// UnknownMark is for a claim on a peer whose mark this run has yet to hear.
const UnknownMark = turn.Mark(math.MaxUint64)

// claims are those on one disk that lapse together. A peer has a few such batches, each with its own key, and they are used again.
type claims struct {
	incarnation uint32
	until       turn.Mark
	encoded     []byte
	unsaved     bool
}

// batchBytes bounds what a turn writes again of an earlier turn's claims.
const batchBytes = 1024

func (b *claims) Code(c *wire.Coder) {
	wire.Uint(c, &b.incarnation)
	wire.Uint(c, &b.until)
	wire.Bytes(c, &b.encoded)
}

func (b *claims) lapsed(t *testimony) bool {
	return b.incarnation < t.incarnation || b.incarnation == t.incarnation && b.until <= t.mark
}

func (g *Guard) openClaims() {
	g.turns.Disk.Scan(keyspace.Claims.Start(), keyspace.Claims.End(), func(key, value []byte) bool {
		place, _ := keyspace.Split(key)
		p := g.peer(member.ID(place >> 32))
		p.claims = append(p.claims, claims{})
		wire.MustDecode(slices.Clone(value), &p.claims[len(p.claims)-1])
		return true
	})
}

func (g *Guard) claim(claim *Claim, until turn.Mark) {
	p := g.peer(claim.Seat.Node)
	i := slices.IndexFunc(p.claims, func(b claims) bool {
		return b.until == until && b.incarnation == claim.Seat.Incarnation && (b.unsaved || len(b.encoded) < batchBytes)
	})
	if i < 0 {
		if i = slices.IndexFunc(p.claims, func(b claims) bool { return b.lapsed(&p.testimony) }); i < 0 {
			i, p.claims = len(p.claims), append(p.claims, claims{})
		}
		p.claims[i] = claims{claim.Seat.Incarnation, until, p.claims[i].encoded[:0], false}
	}
	b := &p.claims[i]
	b.encoded, b.unsaved = g.coder.Append(b.encoded, claim), true
	g.saveLater(p)
}

// claimsOn gives the claims that a restarted peer must honour.
func (g *Guard) claimsOn(p *peer) (all []Claim) {
	for _, b := range p.claims {
		for rest := b.encoded; len(rest) > 0 && !b.lapsed(&p.testimony); {
			all = append(all, Claim{})
			rest, _ = g.coder.Next(rest, &all[len(all)-1]) // this node's own encoding
		}
	}
	return all
}

// dateClaims is for a frame that was made after this run began, whose mark therefore covers all that the peer told earlier runs.
func (g *Guard) dateClaims(from frames.Sender) {
	p := g.peer(from.ID)
	for i := range p.claims {
		if b := &p.claims[i]; b.until == UnknownMark && b.incarnation == from.Incarnation {
			b.until, b.unsaved = mutant.Zero("claims lapse without testimony", from.Synced), true
			g.saveLater(p)
		}
	}
}

func (g *Guard) saveClaims(p *peer) {
	for i := range p.claims {
		if b := &p.claims[i]; b.unsaved {
			b.unsaved = false
			g.set(keyspace.Claims, uint64(p.id)<<32|uint64(i), b)
		}
	}
}
