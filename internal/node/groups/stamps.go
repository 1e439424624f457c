package groups

import (
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/version"
)

// stamp gives a causal write's effects their stamps. If the write may not be, it answers the call.
func (s *Server) stamp(g *group, c *route.Call, job *invoke.Job, d *state.Draft, run *function.Outcome) verdict {
	if c.Op == route.Migrate { // which begins an era
		return goOn
	}
	request := s.Invoker.RequestOf(c, job)
	if c.Order.GivenUp && !request.Portable(run) {
		s.fence(g, c, givenUp(), 0)
		return stop
	}
	if request.Prefix == "" {
		return goOn
	}
	if request.Player != "" && c.ID.Dated() && !request.Portable(run) {
		d.NoteUnportable(job.Method, job.Version)
	}
	// An era's barrier leaves out the IDs that are far ahead. To a node that was frozen, the last era's newest are.
	cutsBarrier := !g.Header.TakesWritesOf(job.Version) && g.Header.Requests.Newest > s.Invoker.LatestID()
	if cutsBarrier && !mutant.On("a frozen node begins an era") && s.awaitTime(g, c) == stop {
		return stop
	}
	now, doubt := s.Time.Now().UnixMilli(), s.Time.Doubt()
	if doubt != "" {
		now = 0 // a raised stamp needs no date, and a wrong one would lock its key
	} else if s.Time.Generation() > 0 && !mutant.On("a stamp stays ahead after a jump") {
		// To a node that was frozen, every new stamp is far ahead.
		if d.ForgiveJump(&request, run.Effects, s.Time.Generation(), s.Invoker.LatestID()) && !mutant.On("a frozen node forgives stamps") && s.awaitTime(g, c) == stop {
			return stop
		}
	}
	switch err := request.Stamp(d, run, now, s.Invoker.LatestID()); {
	case err == nil:
		return goOn
	case err.Code == call.BadRequest && doubt != "":
		s.answerUntimely(g, c, s.Invoker.Untimely(doubt))
	case err.Code == call.StaleID && !mutant.On("a stale write is fenced off"): // its client calls again, ahead of those that wait behind it
		a := s.answer(g)
		a.Err = err
		s.replyFromRecords(g, c, a)
	default:
		s.Invoker.Overturn(job, err)
		s.refuse(g, c, job, function.Outcome{Err: err})
	}
	return stop
}

// settlesByRunning reports whether a write that was given up may be on a sheet. No fence would reach it there, so if it proves to be portable it runs.
func (s *Server) settlesByRunning(g *group, c *route.Call, job *invoke.Job) bool {
	return c.Order.GivenUp && !c.Order.CallOff && job.Write && c.ID.Dated() &&
		s.Invoker.LocalKeys(g.Group, job.Version) != "" && !mutant.On("a given-up portable write is fenced off")
}

// noteUnrun comes before a player's given-up write is told that its ID has expired. Its client then goes on, so no sheet may bring it later.
func (s *Server) noteUnrun(g *group, c *route.Call) {
	if !c.Order.GivenUp || c.Order.CallOff || c.Player() == "" || !g.Header.Requests.Forgot(g.Keys(), c.ID) {
		return
	}
	if s.Links.Version() >= version.Fifth && s.mayHaveSheets(g) && !mutant.On("a write that is settled by its age is no clash") {
		d := g.admitted(changeKeys)
		d.NoteUnrun()
		s.write(g, d, nil)
	}
}

// asOfItsEra gives the group as an admitted write must judge its ID. The first write by other code is already judged as the later ones will be.
func (s *Server) asOfItsEra(g *group, job *invoke.Job) (*state.Requests, state.Keys) {
	if g.Header.TakesWritesOf(job.Version) || mutant.On("an era's first write is judged by the last era") {
		return &g.Header.Requests, g.Keys()
	}
	d := g.admitted(changeKeys)
	d.BeginEra(s.Invoker.LatestID())
	return &d.Header.Requests, d.Draft
}

// noteEra follows a causal group's write that replaces its keys, or is the first by some code.
func (s *Server) noteEra(g *group, d *state.Draft) {
	was, h := &g.Header, &d.Header
	replaces := d.Cause.Method == function.MigrateMethod || d.Cause.Method == state.ImportMethod
	changes := !was.TakesWritesOf(h.FunctionVersion) || was.NeverWritten() && !h.NeverWritten()
	switch {
	case !replaces && !changes || !s.mayHaveSheets(g):
	case replaces:
		d.BeginEra(s.Invoker.LatestID())
	default:
		d.ChangeCode(was, s.Invoker.Layout(g.Group, was.FunctionVersion), s.Invoker.Layout(g.Group, h.FunctionVersion), s.Invoker.LatestID())
	}
}

func (s *Server) mayHaveSheets(g *group) bool {
	for range s.Invoker.EveryLocalKeys(g.Group) {
		return true
	}
	return false
}
