package groups

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/groups/failures"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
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
	} else if s.mayWrite(g, c) && s.hasTime(g, c) {
		s.invoke(g, &route.Call{Group: c.Group, Op: route.Migrate})
		s.serveNext(c)
	}
}

// putOffMessage ends an attempt with no outcome, so that its sender's next wake makes it again. The answer shows that the group is in reach.
func (s *Server) putOffMessage(g *group, c *route.Call, awaited string) {
	a := s.answer(g)
	a.Err = call.Errorf(call.Overloaded, "the message waits for %s %q", awaited, g.Group)
	s.Router.Answer(c, a)
}

// noteFailedMigration remembers a failure for a moment, so that the calls behind it fail with its cause.
func (s *Server) noteFailedMigration(g *group, job *invoke.Job, err *call.Error) {
	g.migration, g.migrationOf, g.migrateAt = call.Errorf(err.Code, "the group's migration to version %d failed: %s", job.Version, err.Detail), job.Deployed, s.Now()+time.Second
	if g.migration.Trace = err.Trace; err.Code == call.Overloaded {
		return
	}
	s.Log.Warn("a migration has failed", "group", string(g.Group), "cause", err.Detail)
	if (g.Header.Level == call.Causal || g.Header.Postponed) && !mutant.On("failed migration goes unlisted") {
		d := g.Draft()
		s.Failures.Report(g.Group, function.MigrateMethod, "the migration", d.FailMigration(failures.Cause(err), job.Version, job.Deployed, s.Health.Time().UnixMilli()))
		s.write(g, d, nil)
	}
}
