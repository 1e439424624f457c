package mesh

import (
	"tagalong/internal/member"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/wire"
)

// An old copy of a disk asks only the peers that it remembers, and the one that could expose it may be a later acquaintance.
// So each restart is published, and a peer with testimony that hasn't been asked speaks first. That makes the restarted node ask.

// Restart names a run that began on a disk with a past.
type Restart struct {
	Incarnation uint32
	Run         uint64
}

// Code implements wire.Value.
func (r *Restart) Code(c *wire.Coder) {
	wire.Uint(c, &r.Incarnation)
	wire.Fixed64(c, &r.Run)
}

// Restarted hears of a peer's latest restart.
func (m *Mesh) Restarted(id member.ID, latest Restart) {
	p := m.peer(id)
	p.summons = Restart{}
	if t := &p.testimony; t.mark > 0 && t.incarnation == latest.Incarnation && t.passRun != latest.Run && !mutant.On("forgotten peer stays silent") {
		p.summons = latest
		m.await(p)
	}
}

// answersSummons is for a message that shows that its sender has heard from this node, and so awaits its word or has it.
func (m *Mesh) answersSummons(from Sender) {
	if p := m.peer(from.ID); p.summons.Run == from.Run {
		p.summons = Restart{}
	}
}

func (m *Mesh) summoned(p *peer) bool {
	return p.summons != (Restart{}) && !m.Retired(p.id, p.summons.Incarnation)
}

// Summoned lists the restarted peers that have yet to ask for this node's word.
func (m *Mesh) Summoned() []string { return m.names(m.summoned) }
