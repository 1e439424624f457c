package groups

import (
	"cmp"
	"fmt"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/route"
)

// migrating is what an owner remembers of a group's migration.
type migrating struct {
	migration   *call.Error // why the last one failed
	migrationOf uint64
	migrateAt   time.Duration
}

// migrate sees to a call that has found its group outdated. It runs the migration and then the call, or has the call wait, or answers it.
func (s *Server) migrate(g *group, c *route.Call, job *invoke.Job) {
	if g.migration != nil && g.migrationOf == job.Deployed && s.Now() < g.migrateAt {
		s.refuse(g, c, job, function.Outcome{Err: g.migration})
		return
	}
	if g.Header.NamesNoWriter() {
		s.nameWriter(g, c, job)
		return
	}
	if refusal := s.Invoker.LoadMigration(g.Group, &g.Header, g.Keys()); refusal != nil { // or the call would come round again for ever
		s.Router.Answer(c, refusal)
		s.Moves.LeaveIfUnloadable(&g.moves)
		return
	}
	if v := s.admit(g, c, changeKeys); v == stop {
		return
	}
	if v := s.awaitTime(g, c); v == stop {
		return
	}
	if g.Header.MayOweHooks() && s.Invoker.NextHook(g.Group, &g.Header, g.Keys()) == 0 {
		d := g.admitted(changeKeys)
		d.OweHooks(nil)
		s.write(g, d, nil)
	} else {
		s.invoke(g, &route.Call{Group: c.Group, Op: route.Migrate})
	}
	s.serveNext(c)
}

// noteSkippedHook lets the copies of a group answer, though it has missed a hook that an earlier release let a deploy drop.
func (s *Server) noteSkippedHook(g *group) {
	if !s.Invoker.SkipsHook(g.Group, &g.Header) || !g.QuorumInReach() {
		return
	}
	if d, why := g.begin(changeKeys); why == nil {
		d.Header.SkippedTo = uint32(s.VersionOf(g.Group))
		d.OweHooks(nil)
		s.write(g, d, nil)
	}
}

// noteFailedMigration remembers a failure for a moment, so that the calls behind it fail with its cause.
func (s *Server) noteFailedMigration(g *group, job *invoke.Job, err *call.Error) {
	detail := fmt.Sprintf("the group's migration %q failed: %s", job.Method[1:], err.Detail)
	if job.Version != job.Deployed {
		detail = fmt.Sprintf("the hook of version %d, which the group still owes, failed: %s. Patch the group, or export it and import it with other --hooks", job.Version, err.Detail)
	}
	g.migration, g.migrationOf, g.migrateAt = &call.Error{Code: err.Code, Detail: detail, Trace: cmp.Or(err.Trace, detail)}, job.Deployed, s.Now()+time.Second
	if err.Code != call.Overloaded {
		s.Log.Warn("a migration has failed", "group", string(g.Group), "migration", job.Method[1:], "cause", err.Detail)
	}
}
