package groups

import (
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// nameWriter takes the version of a group that the first release imported from its request records, and serves the call again.
// A migration leaves no record, so if one may have run before that import only the operator can tell.
func (s *Server) nameWriter(g *group, c *route.Call, job *invoke.Job) {
	early, recorded := s.Catalog.EarlyVersions(job.Group.Function), state.LastRecordedVersion(g.Keys())
	if function.MayHaveMigrated(early, recorded) {
		g.migrationOf, g.migrateAt = job.Deployed, s.Now()+time.Second
		g.migration = call.Errorf(call.FunctionError, "the first release restored %q, and didn't record whether it had been migrated: "+
			"export it and import it, or back up and restore the cluster, with --hooks current or --hooks none", g.Group)
		s.refuse(g, c, job, function.Outcome{Err: g.migration})
	} else if v := s.admit(g, c, changeKeys); v == goOn {
		d := g.admitted(changeKeys)
		d.Header.FunctionVersion = max(min(recorded, uint64(len(early))), 1)
		s.write(g, d, nil)
		s.serveNext(c)
	}
}
