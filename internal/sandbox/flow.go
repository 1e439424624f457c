package sandbox

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
)

// flow holds the jobs of one player; or those that a crowd of players asks of one subject; or those that no player does.
type flow struct {
	flowName
	jobs    []*job // that have yet to start
	used    int
	served  time.Duration
	members map[string]bool // of a crowd, who have one job each in it. Any more of theirs are in flows of their own
}

type flowName struct {
	subject subject // of its first job
	player  string
	crowd   bool
}

type subject struct{ group, method string }

// fewPlayers may each have a flow for one subject. Any more are a crowd, or a large group would have a share for each of its members.
const fewPlayers = 2

// join gives the flow of a new job.
func (l *line) join(inv *function.Invocation) *flow {
	name := l.flowName(inv)
	f := findOrAdd(&l.flows, func(f *flow) bool { return f.flowName == name }, flow{flowName: name})
	if name.crowd {
		if f.members == nil {
			f.members = map[string]bool{}
		}
		f.members[inv.Caller.ID] = true
	}
	return f
}

func (l *line) flowName(inv *function.Invocation) flowName {
	asked, player := subject{inv.Group.Name, inv.Method}, inv.Caller.ID
	if inv.Caller.Kind != call.Player {
		return flowName{subject: asked}
	}
	others, inCrowd := 0, false
	for _, f := range l.flows {
		switch {
		case f.player == player:
			return f.flowName
		case f.members[player]:
			inCrowd = true
		case f.subject == asked && f.crowd:
			others += fewPlayers
		case f.subject == asked && f.player != "":
			others++
		}
	}
	if inCrowd || others < fewPlayers {
		return flowName{subject: asked, player: player}
	}
	return flowName{subject: asked, crowd: true}
}
