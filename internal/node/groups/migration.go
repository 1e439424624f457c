package groups

import (
	"maps"
	"slices"
	"time"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/member"
	"tagalong/internal/node/groups/failures"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// A causal group migrates only once its streams are closed, since no merge of old code's writes is right for every migration.
// If some don't close in time, the migration is postponed: the other sites open again, and the old code serves until those have closed.
// See journal/bugs/deploys/deploy-loses-causal-adds.md.
const (
	closeWithin = 2 * time.Second
	// heldUpLasts is how long a node is named after it was last seen to hold up a migration. It spans two renewals of a site.
	heldUpLasts = 10 * time.Second
)

// migrating is what an owner remembers of a group's migration.
type migrating struct {
	migration   *call.Error // why the last one failed
	migrationOf uint64
	migrateAt   time.Duration

	closingFor uint64        // the version whose migration waits for all streams to close, or zero
	closeBy    time.Duration // after which it is postponed
	late       []uint64      // streams whose next writes can merge only after the migration
}

type progress int

const (
	streamsClosed progress = iota
	streamsClosing
	postponed
)

// migrate sees to a call that has found its group outdated. It runs the migration and then the call, or has the call wait, or answers it.
// If the migration is postponed, it binds the job to the old code instead, and reports that the job is still to be run.
func (s *Server) migrate(g *group, c *route.Call, job *invoke.Job) (reverted bool) {
	if g.migration != nil && g.migrationOf == job.Deployed && s.Now() < g.migrateAt {
		s.refuse(g, c, job, function.Outcome{Err: g.migration})
		return false
	}
	if g.Header.NamesNoWriter() {
		s.nameWriter(g, c, job)
		return false
	}
	switch progress := s.closeForMigration(g); {
	case progress == streamsClosed:
		if refusal := s.Invoker.LoadMigration(g.Group, &g.Header, g.Keys()); refusal != nil { // or the call would come round again for ever
			s.Router.Answer(c, refusal)
		} else if s.mayWrite(g, c) && s.hasTime(g, c) {
			s.invoke(g, &route.Call{Group: c.Group, Op: route.Migrate})
			s.serveNext(c)
		}
	case progress == streamsClosing && (c.Entry == 0 || s.Now()-c.Arrived < c.Timeout/2):
		s.wait(g, c, forSitesToShut)
	default:
		if !g.Header.Postponed && g.freeToWrite() { // for this call alone, which can wait no longer
			s.postpone(g, state.Postponement{Version: g.closingFor})
		}
		refusal := s.Invoker.Revert(c, job, &g.Header)
		if refusal != nil && c.Op == route.Deliver {
			s.putOffMessage(g, c, "the migration of")
		} else if refusal != nil {
			s.Router.Answer(c, refusal)
		}
		return refusal == nil
	}
	return false
}

// putOffMessage ends an attempt with no outcome, so that its sender's next wake makes it again. The answer shows that the group is in reach.
func (s *Server) putOffMessage(g *group, c *route.Call, awaited string) {
	a := s.answer(g)
	a.Err = call.Errorf(call.Overloaded, "the message waits for %s %q", awaited, g.Group)
	s.Router.Answer(c, a)
}

// closeForMigration takes an outdated group a step toward having no stream in the way of its migration.
func (s *Server) closeForMigration(g *group) progress {
	streams, now := g.streamsInTheWay(), s.Now()
	if len(streams) == 0 {
		g.closingFor = 0
		delete(s.heldUp, g.Group)
		return streamsClosed
	}
	to := s.Invoker.NextMigration(g.Group, &g.Header, g.Keys())
	if laggards := g.laggards(streams, to); len(laggards) > 0 {
		if holder := s.awaitedHolder(laggards); holder != 0 {
			s.heldUp.note(g.Group, holder, now)
		}
		s.endStreams(g, laggards)
		return postponed
	}
	if g.closingFor != to {
		g.closingFor, g.closeBy = to, now+closeWithin
		s.attend(g)
	}
	if holder := s.awaitedHolder(streams); now < g.closeBy && (holder == 0 || s.Health.Up(holder)) {
		s.closeStreams(g, streams)
		return streamsClosing
	}
	if g.freeToWrite() {
		g.closingFor, g.closing = 0, closing{}
		s.postpone(g, state.Postponement{Version: to, Seq: g.Header.Position.Seq})
	}
	return postponed
}

func (s *Server) postpone(g *group, p state.Postponement) {
	d := g.Draft()
	d.Postpone(p)
	s.write(g, d, nil)
}

func (g *group) streamsInTheWay() []state.Stream {
	if g.Header.Level != call.Causal || mutant.On("group migrates beside open streams") {
		return nil
	}
	return slices.DeleteFunc(state.Streams(g.Keys()), func(s state.Stream) bool { return slices.Contains(g.late, s.ID) })
}

// laggards picks the streams for which a version's migration has been postponed.
func (g *group) laggards(streams []state.Stream, to uint64) []state.Stream {
	p := state.PostponementOf(&g.Header, g.Keys())
	return slices.DeleteFunc(slices.Clone(streams), func(s state.Stream) bool { return p.Version != to || s.ID > p.Seq })
}

// pursueMigration goes on with a causal group's migration, though no call waits for it. Unless told to, it begins none.
func (s *Server) pursueMigration(g *group, begin bool) {
	pending := state.MigrationPending(&g.Header, g.Keys())
	if !begin && !pending && g.closingFor == 0 || !g.freeToWrite() || s.VersionOf(g.Group) < max(g.Header.Form(), state.PostponementOf(&g.Header, g.Keys()).Version) {
		return
	}
	if s.Invoker.Migration(g.Group, &g.Header) == nil {
		if g.closingFor = 0; pending {
			d := g.Draft()
			s.Invoker.EndMigration(g.Group, d, 0)
			s.write(g, d, nil)
		}
		return
	}
	_, resting := state.Resting(g.Keys(), state.OwnMigration, s.VersionOf(g.Group), s.Health.Time().UnixMilli())
	if !resting && !g.Header.NamesNoWriter() && s.closeForMigration(g) == streamsClosed && !g.Congested() {
		s.invoke(g, &route.Call{Group: g.Group, Op: route.Migrate})
	}
}

// tickMigration keeps up the closing of streams for a migration, until that runs or is postponed.
func (s *Server) tickMigration(g *group) {
	if g.closingFor == 0 {
		return
	}
	if g.Owns() && !g.Header.Deleted && !g.Header.Importing && s.Now() < g.closeBy+closeWithin {
		s.pursueMigration(g, true)
	} else {
		g.closingFor = 0
	}
}

// opensStreams reports whether a site may have a new stream.
func (s *Server) opensStreams(g *group) bool {
	if s.Now() < g.closingUntil || s.VersionOf(g.Group) == 0 {
		return false
	}
	to := s.Invoker.NextMigration(g.Group, &g.Header, g.Keys())
	return to == 0 || len(g.laggards(g.streamsInTheWay(), to)) > 0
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

// heldUp has the node that each group's postponed migration was last seen to wait for.
type heldUp map[state.Group]holdUp

type holdUp struct {
	node member.ID
	at   time.Duration
}

func (h heldUp) note(group state.Group, node member.ID, now time.Duration) {
	if _, known := h[group]; !known && len(h)%1024 == 0 {
		h.expire(now)
	}
	h[group] = holdUp{node, now}
}

func (h heldUp) expire(now time.Duration) {
	maps.DeleteFunc(h, func(_ state.Group, u holdUp) bool { return now-u.at > heldUpLasts })
}

// HoldingUp names the nodes for which this one has postponed a migration of a group that is in use.
func (s *Server) HoldingUp() []string {
	s.heldUp.expire(s.Now())
	nodes := map[member.ID]bool{}
	for _, u := range s.heldUp {
		nodes[u.node] = true
	}
	return slices.Sorted(slices.Values(s.names(slices.Collect(maps.Keys(nodes)))))
}
