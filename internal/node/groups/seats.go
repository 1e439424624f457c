package groups

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/groups/attendance"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
)

// hearRoll sends an entry on if this node may have been deposed, since the next owner would miss its players.
func (s *Server) hearRoll(g *group, c *route.Call, roll *attendance.Roll) {
	if s.Attendance.Hear(g.Replica, c, roll); g.QuorumInReach() {
		g.ReadLazily(ownerTrust, func(ok bool) { s.settle(g, c, ok, s.answer(g)) })
	} else {
		s.Router.Answer(c, s.noQuorum(g))
	}
}

// seatTrigger is a player's joining or leaving, whichever is due when it runs.
type seatTrigger struct{ *Server }

func (s seatTrigger) screen(g *group, c *route.Call, _ time.Time) verdict {
	if c.Method, c.Argument = s.Attendance.Due(g.Replica, c.Player()), nil; c.Method == "" {
		s.Router.Answer(c, s.answer(g))
		return stop
	}
	return goOn
}

func (seatTrigger) checkSpent(*group, *route.Call, *invoke.Job) verdict { return goOn }

func (s seatTrigger) checkRun(g *group, c *route.Call) verdict { return s.checkFeed(g, c) }

func (seatTrigger) spend(d draft, c *route.Call, job *invoke.Job) {
	if joins := job.Method == function.JoinedMethod; joins || !mutant.On("a seat outlives its leave") {
		d.SetSeated(c.Player(), joins)
	}
}

func (s seatTrigger) finish(g *group, c *route.Call, d draft, job *invoke.Job, _ []byte) {
	s.Attendance.Seated(g.Replica, c.Player(), job.Method == function.JoinedMethod)
	s.commitRun(g, c, d, job, nil)
}

func (s seatTrigger) fail(_ *group, c *route.Call, _ *invoke.Job, outcome function.Outcome) {
	s.Router.Answer(c, route.Refusal(call.FunctionError, "%s", outcome.Err.Detail))
}
