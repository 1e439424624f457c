package lane

import (
	"tagalong/internal/call"
	"tagalong/internal/env"
	"tagalong/internal/function"
	"tagalong/internal/node/intake"
)

// chargedRunner tells the intake of the calls that run beside the node. They take little of a turn, and would otherwise look modest.
type chargedRunner struct {
	function.Runner
	lane *Lane
}

func (r chargedRunner) Run(inv *function.Invocation, done func(function.Outcome)) {
	job := intake.Job{Group: inv.Group}
	if inv.Caller.Kind == call.Player {
		job.Player = inv.Caller.ID
	}
	if inv.Aside == 0 {
		r.lane.Intake.ChargeLongRun(&job)
	}
	r.Runner.Run(inv, func(outcome function.Outcome) { r.lane.Post(func() { done(outcome) }) })
}

// postingPrefetcher calls back within the lane's turn.
type postingPrefetcher struct {
	env.Prefetcher
	lane *Lane
}

func (p postingPrefetcher) Prefetch(read func(env.Reader), done func()) {
	p.Prefetcher.Prefetch(read, func() { p.lane.Post(done) })
}
