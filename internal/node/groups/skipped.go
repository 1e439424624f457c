package groups

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/copies"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/version"
)

// A group that nobody calls between a migration's deploy and the one that drops it skips that migration. A causal group's owner can't tell
// by itself that nobody has, nor its sites that the owner has gone on. See journal/decisions/deploys/which-migration-is-owed.md.

// unnotedSkip gives a migration that a group has skipped, if its state can say so and has yet to.
func (s *Server) unnotedSkip(g *group) *function.Deployment {
	if s.Catalog.Version() < version.Third {
		return nil
	}
	return s.Invoker.Skipped(g.Group, &g.Header)
}

// noteSkipped tells a group's sites that it has skipped a migration, so that one which is cut off goes on with the current code.
// Each must first have said that it holds no write from before that migration, which would need it.
func (s *Server) noteSkipped(g *group) {
	if skipped := s.unnotedSkip(g); skipped != nil && len(g.unheardSince(skipped)) == 0 {
		d := g.Draft()
		d.Header.SkippedTo = uint32(s.VersionOf(g.Group))
		s.write(g, d, nil)
	}
}

// unheardSince lists the streams whose sites have yet to say that they are past a migration.
func (g *group) unheardSince(migration *function.Deployment) []state.Stream {
	return slices.DeleteFunc(state.Streams(g.Keys()), func(each state.Stream) bool { return each.Lease.Floor >= migration.Version })
}

// awaitsSkip reports whether a call on keys that lack a dropped migration waits to hear if a site was written under that.
// Silence is no sign of a call, so a write then skips the migration. A read need not decide, and gets the old code if it can.
func (s *Server) awaitsSkip(g *group, c *route.Call, job *invoke.Job) bool {
	why, silent := s.awaitedReport(g, c, 0)
	if why != nil {
		s.wait(g, c, why)
	} else if silent && !job.Write {
		if refusal := s.Invoker.Revert(c, job, &g.Header); refusal != nil && refusal.Err.Code == call.Timeout { // that code has yet to load
			s.Router.Answer(c, refusal)
			return true
		}
	}
	return why != nil
}

// awaitedReport gives what a call waits for before its group skips a migration, or else whether a site is silent. It asks no report of one stream.
func (s *Server) awaitedReport(g *group, c *route.Call, heard uint64) (why *reason, silent bool) {
	skipped := s.unnotedSkip(g)
	if skipped == nil || g.Header.Postponed || g.Header.Level != call.Causal {
		return nil, false
	}
	streams := slices.DeleteFunc(g.unheardSince(skipped), func(each state.Stream) bool { return each.ID == heard })
	if len(streams) == 0 {
		return nil, false
	}
	if holder := s.awaitedHolder(streams); c.Entry != 0 && s.Now()-c.Arrived < min(c.Timeout/4, closeWithin/2) && s.Health.Up(holder) {
		s.urgeSites(g, streams)
		return forHolder.at(s.Links.Name(holder)), false
	}
	return nil, true
}

// oweSkipped treats a site's write of earlier code as a call that was made when it ran. Under a hook, it makes the group owe that.
// After the hook was dropped, it makes the group skip it.
func (s *Server) oweSkipped(g *group, m *merge, w *state.Write) {
	versions, ran := s.Catalog.Versions(g.Group.Public().Function), w.Record.FunctionVersion
	if skipped := s.Invoker.Skipped(g.Group, &m.Header); skipped != nil && ran < skipped.Version && versions[skipped.Version].At == 0 {
		m.Postpone(state.Postponement{}) // a deploy has no date before version.Third, so the write may be from under any hook
		return
	}
	if ran >= uint64(len(versions)) || !w.HasCall() {
		return
	}
	s.Invoker.Owe(g.Group, m.Draft, function.HooksDuring(versions, ran, w.Run.Now, w.Run.Now))
	if s.followsDrop(g, &m.Header, w) && !m.Repeats(w) {
		m.Header.SkippedTo = uint32(len(versions))
	}
}

// followsDrop reports whether code from before a hook that a state would skip ran a write after that hook's deploy.
func (s *Server) followsDrop(g *group, header *state.Header, w *state.Write) bool {
	skipped := s.Invoker.Skipped(g.Group, header)
	return skipped != nil && s.Catalog.Version() >= version.Third && w.HasCall() && w.Record.FunctionVersion < skipped.Version && w.Run.Now >= skipped.At
}

// pushAfterReports has such a write wait for other sites' earlier writes, as one at the owner does.
func (s *Server) pushAfterReports(g *group, c *route.Call, p *copies.Push) {
	if slices.ContainsFunc(p.Writes, func(w state.Write) bool { return s.followsDrop(g, &g.Header, &w) }) {
		if why, _ := s.awaitedReport(g, c, p.Stream); why != nil {
			s.wait(g, c, why)
			return
		}
	}
	s.push(g, c, p)
}

// rerunAsPresent is mergeNext for a write from before a migration that the group has skipped. Its effects are of the old form, so its call runs under the group's code.
func (s *Server) rerunAsPresent(g *group, c *route.Call, m *merge, w *state.Write) (alone func()) {
	present := *w
	present.Record.FunctionVersion = m.Header.Form()
	if method, _ := s.Catalog.Versions(g.Group.Public().Function)[m.Header.Form()-1].Method(w.Run.Method); method.Write {
		return s.rerun(g, c, m, &present)
	}
	const cause = "its site ran it before a migration that the group has skipped, and the later code has no such write"
	s.logKept(g, w, m.MergeRefusal(&m.stream, w, cause, m.now))
	return nil
}
