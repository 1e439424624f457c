package groups

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

const (
	// smallTimerBytes is the largest argument that a timer may hold uncounted. The workers' queue limits how many do.
	smallTimerBytes = 16 << 10
	// A timer holds up its group's writes while it waits. So it gives way to them after as long as it would in the workers' queue, and is then still due.
	maxTimerWait = 5 * time.Second
)

// largeTimers bounds the arguments that timers hold at the workers and in their queue. No intake has admitted those.
type largeTimers struct {
	bytes   int
	waiting []waitingTimer // in order of arrival
}

type waitingTimer struct {
	since time.Duration
	start func(hasRoom bool)
}

// runLargeTimer runs a timer beside the node once there is room, and leaves its argument on the disk until then.
// The timer stays as it is unless the run is void.
func (s *Server) runLargeTimer(g *group, c *route.Call, job *invoke.Job, void func() bool, done func(function.Outcome)) {
	c.Argument, job.Argument = nil, nil
	s.largeTimers.waiting = append(s.largeTimers.waiting, waitingTimer{s.Now(), func(hasRoom bool) {
		if !hasRoom || void() {
			s.Later(func() { done(function.Outcome{Err: call.Errorf(call.Overloaded, "the timer has waited too long")}) })
			return
		}
		timer, _ := state.TimerNamed(g.Keys(), c.Caller.ID)
		c.Argument, job.Argument = timer.Argument, timer.Argument
		s.largeTimers.bytes += len(timer.Argument)
		s.Invoker.Run(job, g.Draft(), g.Slot, func(outcome function.Outcome) {
			s.largeTimers.bytes -= len(timer.Argument)
			done(outcome)
			s.startLargeTimers()
		})
	}})
	s.startLargeTimers()
}

// startLargeTimers ends the wait of those that have room, or have waited too long.
func (s *Server) startLargeTimers() {
	for t := &s.largeTimers; len(t.waiting) > 0; {
		first, hasRoom := t.waiting[0], t.bytes < s.maxWaitingBytes
		if !hasRoom && s.Now()-first.since <= maxTimerWait {
			return
		}
		t.waiting[0], t.waiting = waitingTimer{}, t.waiting[1:]
		first.start(hasRoom)
	}
}
