package mesh

import (
	"math"

	"tagalong/internal/node/wire"
)

// goodbye spares a peer the wait for a verdict.
type goodbye struct{}

func (*goodbye) Kind() wire.Kind  { return wire.Goodbye }
func (*goodbye) Code(*wire.Coder) {}

func (m *Mesh) onGoodbye(from Sender, _ *goodbye) {
	if p := m.peer(from.ID); !p.down {
		m.Probe(p.id) // which lists it among those that are tried again
		m.findDown(p, m.Now())
	}
}

// Stop ends the run: it hears and says no more. Done is called once its farewell is durable.
func (m *Mesh) Stop(done func()) {
	for _, p := range m.known {
		if !p.down && p.run != 0 {
			m.Send(p.id, &goodbye{})
		}
	}
	m.Flush()
	m.firstMark = math.MaxUint64
	m.Farewell(done)
}

func (m *Mesh) stopped() bool { return m.firstMark == math.MaxUint64 }
