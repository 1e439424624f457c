package route

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/wire"
)

// Run is when a call's function last ran on this node.
type Run struct{ Began, Ended time.Duration }

// Timing divides the time that a call has spent on this node. It is zero unless the call is Timed.
func (m *Call) Timing(clock env.Clock) call.Timing {
	switch run := m.Run; {
	case !m.Timed:
		return call.Timing{}
	case run.Ended == 0:
		return call.Timing{Queue: clock.Now() - m.Arrived}
	default:
		return call.Timing{Queue: run.Began - m.Arrived, Function: run.Ended - run.Began, Commit: clock.Now() - run.Ended}
	}
}

// codeTiming codes the last fields of a message that answers a Timed call. Forwarding is for the entry to work out.
func codeTiming(c *wire.Coder, t *call.Timing) {
	if wire.More(c, *t != call.Timing{}) {
		wire.Int(c, &t.Queue)
		wire.Int(c, &t.Function)
		wire.Int(c, &t.Commit)
	}
}
