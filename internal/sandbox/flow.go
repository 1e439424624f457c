package sandbox

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
)

// flow holds the jobs of one player; or those that a crowd of players asks of one subject; or those that no player does.
type flow struct {
	flowName
	jobs   []*job // that have yet to start
	used   int
	served time.Duration
}

type flowName struct {
	subject subject // of its first job
	player  string
	crowd   bool
}

type subject struct{ group, method string }

// fewPlayers may each have a flow for one subject. Any more are a crowd, or a large group would have a share for each of its members.
const fewPlayers = 2

func (l *line) flowOf(inv *function.Invocation) *flow {
	name := flowName{subject: subject{inv.Group.Name, inv.Method}}
	if inv.Caller.Kind == call.Player {
		players := 0
		for _, f := range l.flows {
			switch {
			case f.player == inv.Caller.ID:
				return f
			case f.subject != name.subject:
			case f.crowd:
				players += fewPlayers
			case f.player != "":
				players++
			}
		}
		if name.crowd = players >= fewPlayers; !name.crowd {
			name.player = inv.Caller.ID
		}
	}
	return findOrAdd(&l.flows, func(f *flow) bool { return f.flowName == name }, flow{flowName: name})
}
