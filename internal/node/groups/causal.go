package groups

import (
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/core"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/version"
	"time"
)

// causalTrigger is a client's call to a causal group. Its client may have seen, and made, writes that only a site holds so far.
type causalTrigger struct{ requestTrigger }

func (s causalTrigger) screen(g *group, c *route.Call, now time.Time) verdict {
	if v := s.requestTrigger.screen(g, c, now); v == stop || mutant.On("owner ignores the token") {
		return v
	}
	if v := s.awaitPast(g, c); v == stop {
		return stop
	}
	return s.awaitStream(g, c)
}

func (s causalTrigger) checkSpent(g *group, c *route.Call, job *invoke.Job) verdict {
	requests, keys := s.asOfItsEra(g, job)
	if requests.MayHaveRunOnSheet(keys, c.ID, job.Version, job.Method, c.Player(), s.Invoker.EveryLocalKeys(g.Group)) {
		a := s.answer(g)
		a.Err = &call.Error{Code: call.RequestExpired, MaybeApplied: true, Detail: "this request may have run at a cut-off site under earlier code, and a later write has replaced it there"}
		s.replyFromRecords(g, c, a)
		return stop
	}
	settles := s.settlesByRunning(g, c, job)
	if settles && requests.LetsGivenUpRun(keys, c.ID) {
		return s.checkOrder(g, c, job)
	}
	s.noteUnrun(g, c)
	if !settles {
		return s.requestTrigger.checkSpent(g, c, job)
	}
	if v := s.checkRepeat(g, c, job.Method, job.Argument); v == stop {
		return stop
	}
	return s.checkOrder(g, c, job)
}

func (s causalTrigger) checkRun(g *group, c *route.Call) verdict {
	if v := s.checkExpiry(g, c); v == stop {
		return stop
	}
	return s.requestTrigger.checkRun(g, c)
}

// awaitPast lets a call go on if the owner holds all that its client has seen. If not, the call waits for that, or is told that it is gone.
func (s *Server) awaitPast(g *group, c *route.Call) verdict {
	standing := g.Header.Judge(&c.Causal.Past, g.Group, g.Keys())
	if standing == state.Met && len(c.Causal.Past.Sheets) > 0 {
		standing = s.judgeSheets(g, c)
	}
	switch standing {
	case state.Met:
		// Keys that the session has seen end at a cut-off site must first be removed here, so that the answer's token names that.
		if !s.lacksEnds(g, c) || s.mayPassEnds(c) {
			return goOn
		}
		s.wait(g, c, forEnds)
	case state.Lost:
		a := s.answer(g)
		a.Token.Past = g.Header.Surviving(&c.Causal.Past, g.Keys())
		a.Err = call.Errorf(call.SessionLost, "this session has made or seen a write to %q that was lost with a disk, or dropped by a deploy, a restore or a long cut; "+
			"go on with the token of this reply", g.Group)
		s.replyAfterRead(g, c, core.Linearizable, a)
	case state.Behind:
		if s.awaitsSheetInVain(g, c) {
			s.Router.Answer(c, route.Refusal(call.SessionBehind, "this session has seen writes to %q at a cut-off site, which are yet to be saved", g.Group))
			return stop
		}
		if now := s.Now(); now >= g.confirmAt || !c.Held {
			g.confirmAt = now + urgeEvery
			s.flushStreams(g, true)
			// If the client has seen a later state, this node is no longer the owner.
			g.Read(core.Linearizable, func(bool) {})
		}
		s.wait(g, c, forSession)
	}
	return stop
}

func (s *Server) lacksEnds(g *group, c *route.Call) bool {
	return c.Causal.Past.EndsSeen().Milli != 0 && g.Header.LacksEnds(&c.Causal.Past, g.Keys(), s.Date())
}

// mayPassEnds reports whether a call that may show no key goes on without ends that are far off, as they are while the time lags.
// Its entry keeps their date in the session.
func (s *Server) mayPassEnds(c *route.Call) bool {
	return (c.Op == route.Flush || c.Op == route.Invoke && c.MayWrite) && c.Causal.Past.EndsSeen().Milli > s.Date().Milli+state.DatesAgree &&
		s.Links.Version() >= version.Fifth && !mutant.On("a flush or a blind write waits for keys to end")
}

// checkEnds refuses such a call if its run has read anything after all.
func (s *Server) checkEnds(g *group, c *route.Call, run *function.Outcome) verdict {
	if run.Blind || g.Header.Level != call.Causal || !s.lacksEnds(g, c) || mutant.On("a write reads keys that its session has seen end") {
		return goOn
	}
	s.Router.Answer(c, route.Refusal(forEnds.code, "%q is waiting for %s", c.Group, forEnds.what))
	return stop
}

// awaitsSheetInVain reports whether to refuse a write while its entry can still hear that. If the entry gave up first,
// the write would be in doubt, and its client's later ones would wait for the cut to heal.
func (s *Server) awaitsSheetInVain(g *group, c *route.Call) bool {
	if c.Op != route.Invoke || !c.MayWrite || mutant.On("a write waits for a sheet until it is in doubt") {
		return false
	}
	standing, missing := g.Header.JudgeSheets(c.Causal.Past.Sheets, g.Group, g.Keys(), nil)
	return standing == state.Behind && (!s.Health.Up(missing.Node) || s.Now()-c.Arrived > min(c.Timeout, maxWait)/2)
}

// ridesBid reports whether a causal call can be served at once.
func (s *Server) ridesBid(g *group, c *route.Call) bool {
	if !g.Sound() && !mutant.On("damaged keys are read for a bid") {
		return false
	}
	met := g.Header.Judge(&c.Causal.Past, g.Group, g.Keys()) == state.Met && len(c.Causal.Past.Sheets) == 0
	return met && c.Causal.Follows.At == 0 && !c.Order.GivenUp && !mutant.On("no causal call rides a bid")
}
