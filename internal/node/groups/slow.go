package groups

import (
	"bytes"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/node/turn"
)

// runSlowly runs a call beside the node, on a snapshot. A write holds back the group's other writes.
func (s *Server) runSlowly(g *group, c *route.Call, job *invoke.Job) {
	room, fits := s.takeTimerRoom(g, c)
	if !fits {
		return
	}
	writes := job.Write || c.Op != route.Invoke
	began, a := g.Header, s.answer(g)
	run := &slowRead{attempts: []*route.Call{c}, base: began.Base}
	if writes {
		g.running, g.runningAt = true, job.Now
	} else {
		g.slowReads = append(g.slowReads, run)
	}
	g.Pins++
	if job.Aside == 0 { // or it is back before its entry would ask again
		s.hold(c, min(c.Timeout, call.DefaultTimeout))
	}
	if !writes && job.Aside == 0 && !job.MeetsEnds {
		s.confirmMeanwhile(g, run, job)
	}
	void := func() bool {
		deposed := !g.Owns() || g.Header.Position.Ballot != began.Position.Ballot
		overtaken := g.Header.Base != began.Base || g.Header.Deleted
		return deposed || writes && overtaken
	}
	s.Invoker.Run(job, g.Draft(), g.Slot, func(outcome function.Outcome) {
		s.giveTimerRoom(room)
		g.Pins--
		g.running = g.running && !writes
		g.slowReads = slices.DeleteFunc(g.slowReads, func(r *slowRead) bool { return r == run })
		s.answerAsOfStart(g, run, job, outcome, a)
		switch {
		case mutant.On("slow write outlives its ballot") && writes && g.Owns():
			s.conclude(g, c, job, outcome)
		case void():
			for _, attempt := range run.attempts {
				s.serveAgain(attempt)
			}
		case writes:
			s.conclude(g, c, job, outcome)
		default:
			for _, attempt := range run.attempts {
				s.concludeRead(g, attempt, job, outcome, new(*a))
			}
		}
		s.endRun(g)
		// Timers and calls take turns, so that neither starves the other.
		if c.Op == route.Fire && !g.running {
			s.resume(g)
		}
		if g.overdue && !g.running && g.Owns() {
			// A timer that found no room is still due, and waits for the next wake.
			if g.overdue = false; outcome.Err != nil && outcome.Err.Code == call.Overloaded {
				s.tend(g)
			} else {
				s.runDue(g)
			}
		}
		if !g.running {
			s.resume(g)
		}
	})
}

// slowRead is a read that runs beside the node. To its client it looks like a silent entry, so more attempts may come.
type slowRead struct {
	attempts []*route.Call
	base     state.Position // of the state that it reads

	confirming, confirmed bool          // that state, for the first attempt
	reply                 func(ok bool) // nil until the run has ended
}

// confirmMeanwhile begins the wait that would follow a run within the turn. It so overlaps the run, and may ride on a bid.
func (s *Server) confirmMeanwhile(g *group, r *slowRead, job *invoke.Job) {
	r.confirming = true
	g.Read(s.freshnessFor(g, r.attempts[0], job), func(ok bool) {
		if r.confirming, r.confirmed = false, ok; r.reply != nil {
			r.reply(ok)
		}
	})
}

// answerAsOfStart takes the first attempt off a read that has run, if that wait is all that it needs.
// Its answer is that of a run within the turn, only delayed, and so stands whoever owns the group by now.
func (s *Server) answerAsOfStart(g *group, r *slowRead, job *invoke.Job, outcome function.Outcome, atStart *route.Answer) {
	if !r.confirming && !r.confirmed || outcome.Err != nil || outcome.Observed != 0 {
		return
	}
	c, a := turn.Shift(&r.attempts), new(*atStart)
	a.Result, a.Shareable, a.FunctionVersion = outcome.Result, outcome.Shareable, job.Version
	r.reply = func(ok bool) {
		if g.Owns() {
			s.Moves.NoteCall(&g.moves, c)
		}
		s.settle(g, c, ok || mutant.On("a slow read needs no confirmation"), a)
	}
	if r.confirmed {
		s.Succeed(r.reply)
	}
}

// runningRead gives the run of an earlier attempt at a call, if that can answer this one too.
func (g *group) runningRead(c *route.Call) *slowRead {
	for _, read := range g.slowReads {
		if read.answers(g, c) {
			return read
		}
	}
	return nil
}

func (s *Server) joinRead(read *slowRead, c *route.Call) {
	read.attempts = append(read.attempts, c)
	s.hold(c, min(c.Timeout, call.DefaultTimeout))
}

func (r *slowRead) answers(g *group, c *route.Call) bool {
	const maxAttempts = 16
	first := r.attempts[0]
	if c.ID != first.ID || c.Caller != first.Caller || c.Method != first.Method || !bytes.Equal(c.Argument, first.Argument) ||
		c.FunctionVersion > first.FunctionVersion || c.Watch.For+first.Watch.For > 0 || len(r.attempts) == maxAttempts {
		return false
	}
	// A caller may use its own ID for many reads, and each must run at a time after it was sent.
	if c.Latest && (c.Entry != first.Entry || c.Number != first.Number) && !mutant.On("reads under one ID share a time") {
		return false
	}
	// An attempt must see the writes that were acknowledged before it was sent.
	return g.Header.Base == r.base || mutant.On("a later read joins an earlier one with its ID")
}
