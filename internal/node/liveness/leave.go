package liveness

import (
	"tagalong/internal/node/frames"
	"tagalong/internal/wire"
)

// goodbye spares a peer the wait for a verdict.
type goodbye struct{}

func (*goodbye) Kind() wire.Kind  { return wire.Goodbye }
func (*goodbye) Code(*wire.Coder) {}

func (d *Detector) onGoodbye(from frames.Sender, _ *goodbye) {
	if p := d.peer(from.ID); !p.down {
		d.Probe(p.id) // which lists it among those that are tried again
		p.cause = saidGoodbye
		d.findDown(p, d.turns.Now())
	}
}

// SayGoodbye comes before a clean stop.
func (d *Detector) SayGoodbye() {
	for p := range d.all {
		if p.met && !p.down {
			d.links.Send(p.id, &goodbye{})
		}
	}
}
