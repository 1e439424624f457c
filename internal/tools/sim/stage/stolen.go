package stage

import (
	"tagalong/internal/member"
	"tagalong/internal/node/keyspace"
	"tagalong/internal/tools/sim"
	"tagalong/internal/wire"
)

var TagKeyRecord = string(keyspace.Identity.Key("tags"))

// In these stories c is the stolen edge.

func ID(m *sim.Machine) member.ID { return member.IDOf(m.Name) }

// Overhear shows each message that a machine's present run receives.
func Overhear(m *sim.Machine, hear func(from member.ID, msg wire.Message)) {
	links := m.Process.Node.Links()
	trace := links.Trace
	links.Trace = func(from member.ID, msg wire.Message) {
		if hear(from, msg); trace != nil {
			trace(from, msg)
		}
	}
}
