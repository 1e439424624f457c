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

// awaitsSkip reports whether a call on keys that lack a dropped migration waits to hear if a site was called under that.
// Silence is no sign of a call, so a write then skips the migration. A read need not decide, and gets the old code if it can.
func (s *Server) awaitsSkip(g *group, c *route.Call, job *invoke.Job) bool {
	skipped := s.unnotedSkip(g)
	if skipped == nil || g.Header.Postponed || g.Header.Level != call.Causal {
		return false
	}
	streams := g.unheardSince(skipped)
	if len(streams) == 0 {
		return false
	}
	if holder := s.awaitedHolder(streams); c.Entry != 0 && s.Now()-c.Arrived < min(c.Timeout/4, closeWithin/2) && s.Health.Up(holder) {
		s.urgeSites(g, streams)
		s.wait(g, c, forHolder.at(s.Links.Name(holder)))
		return true
	}
	if !job.Write {
		s.Invoker.Revert(c, job, &g.Header)
	}
	return false
}

// noteRead has a group owe the migration that a site's read went without. It reports whether the site's renewal may go on.
func (s *Server) noteRead(g *group, c *route.Call, reads copies.Reads) bool {
	if len(reads) == 0 || g.Header.Level != call.Causal || state.MigrationPending(&g.Header, g.Keys()) {
		return true
	}
	header := g.Header
	if uint64(header.SkippedTo) > header.FunctionVersion && len(state.Streams(g.Keys())) == 0 {
		header.SkippedTo = 0 // no later code has written the group, here or at a site
	}
	if !s.Invoker.ReadWithout(g.Group, &header, reads) {
		return true
	}
	if !s.mayWrite(g, c) {
		return false
	}
	if s.Invoker.Migration(g.Group, &g.Header) != nil { // as a call would. If it counted as postponed, a deploy with no hook couldn't mend its failure
		s.pursueMigration(g, true)
		return true
	}
	d := g.Draft()
	d.Header.SkippedTo = header.SkippedTo
	d.Postpone(state.Postponement{})
	s.write(g, d, nil)
	return true
}

// oweSkipped has a group owe the migration that it would skip, if a site's write is from before that.
func (s *Server) oweSkipped(g *group, m *merge, w *state.Write) {
	if skipped := s.Invoker.Skipped(g.Group, &m.Header); skipped != nil && w.Record.FunctionVersion < skipped.Version {
		m.Postpone(state.Postponement{})
	}
}

// rerunAsPresent is mergeNext for a write that has come too late for that. Its effects are of the old form, so its call runs under the group's code.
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
