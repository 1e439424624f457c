package rollback

import (
	"tagalong/internal/member"
	"tagalong/internal/node/frames"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/turn"
	"tagalong/internal/wire"
)

// An old copy of a disk asks only the peers that it remembers, and the one that could expose it may be a later acquaintance.
// So each restart is published, and a peer with stored count that hasn't been asked speaks first. That makes the restarted node ask.

// Restart names a run that began on a disk with a past.
type Restart struct {
	Incarnation uint32
	Run         uint64
	From        turn.Mark // that the disk had reached
}

// Code implements wire.Value.
func (r *Restart) Code(c *wire.Coder) {
	wire.Uint(c, &r.Incarnation)
	wire.Fixed64(c, &r.Run)
	wire.Uint(c, &r.From)
}

// Restart names this run.
func (g *Guard) Restart() Restart { return Restart{g.Incarnation, g.turns.Run, g.from} }

// Restarted hears of a peer's latest restart.
func (g *Guard) Restarted(id member.ID, latest Restart) {
	p := g.peer(id)
	p.summons = Restart{}
	t, seen := &p.storedCount, &p.seenCount
	relied := t.mark > 0 && t.incarnation == latest.Incarnation
	// In time every node has sighted every other, so a last seen count is worth a connection only if it is ahead.
	ahead := seen.incarnation == latest.Incarnation && seen.run != latest.Run && seen.mark > latest.From && !mutant.On("stranger keeps its last seen count to itself")
	if (relied || ahead) && t.passRun != latest.Run && !mutant.On("forgotten peer stays silent") {
		p.summons = latest
		g.await(p)
	}
}

// answersSummons is for a message that shows that its sender has heard from this node, and so awaits its word or has it.
func (g *Guard) answersSummons(from frames.Sender) {
	if p := g.peer(from.ID); p.summons.Run == from.Run {
		p.summons = Restart{}
	}
}

func (g *Guard) summoned(p *peer) bool {
	return p.summons != (Restart{}) && !g.Retired(p.id, p.summons.Incarnation)
}

// Summoned lists the restarted peers that have yet to ask for this node's word.
func (g *Guard) Summoned() []string { return g.names(g.summoned) }
