package liveness

import (
	"slices"
	"time"

	"tagalong/internal/member"
)

// A suspicion says, for the metrics, what began the probe that may end in a verdict.
type suspicion string

const (
	unanswered  suspicion = "unanswered" // a message of this node's, or a routine ping
	missedPulse suspicion = "pulse"
	missedBeat  suspicion = "beat"
	warning     suspicion = "warning" // by another node
	saidGoodbye suspicion = "goodbye"
)

// Tally counts verdicts by their cause.
type Tally struct {
	Reached map[string]uint64
	False   map[string]uint64 // the peer answered within falseAlarm
}

// doubtLasts outlasts most of a host's stalls.
const doubtLasts = 150 * time.Millisecond

// Doubtful reports whether a verdict is too young for work that no client waits for. Most false ones end by then, and so cost little.
func (d *Detector) Doubtful(id member.ID) bool {
	p := d.peers.Peek(id)
	return p.down && p.cause != saidGoodbye && d.turns.Now()-p.changedAt < doubtLasts
}

// InDoubt reports whether any verdict is Doubtful.
func (d *Detector) InDoubt() bool {
	return slices.ContainsFunc(d.troubled, func(p *peer) bool { return d.Doubtful(p.id) })
}

// Out lists the peers that are down past doubt.
func (d *Detector) Out() (peers []member.ID) {
	for _, p := range d.troubled {
		if p.down && !d.Doubtful(p.id) {
			peers = append(peers, p.id)
		}
	}
	return peers
}
