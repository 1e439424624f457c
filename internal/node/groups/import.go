package groups

import (
	"strconv"

	"tagalong/internal/call"
	"tagalong/internal/node/core"
	"tagalong/internal/node/groups/parts"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// importArchive takes one part of an archive. It applies no limit: merges, senders and requests can take a group past any.
// The answer has a result only if the archive is yet to be installed.
func (s *Server) importArchive(g *group, c *route.Call) {
	part, err := state.ParsePart(c.Argument)
	switch {
	case err != nil:
		s.Router.Answer(c, route.Refusal(call.BadRequest, "%v", err))
		return
	case part.Level != g.Header.Level:
		s.Router.Answer(c, route.Refusal(call.Conflict, "%q is %s, and the archive is of a %s group", g.Group, g.Header.Level, part.Level))
		return
	case part.Needs() > s.Catalog.Version():
		s.Router.Answer(c, route.Refusal(call.Conflict, "the archive needs a cluster at version %d: finish the upgrade first", part.Needs()))
		return
	case s.Links.CatalogVersion() < c.Began && (part.Postponed || len(part.Owed) > 0), s.VersionOf(g.Group) < c.FunctionVersion:
		s.wait(g, c, forCatalog)
		return
	}
	if v := s.admitOnce(g, c); v == stop {
		return
	}
	if part.Overtaken(g.Keys()) {
		s.replyAfterRead(g, c, core.Committed, route.Refusal(call.Conflict, "%q has had another import since version %d", g.Group, part.Seen))
		return
	}
	if v := s.checkMail(g, c, part); v == stop {
		return
	}
	d := g.admitted(changeKeys)
	if part.Next == "" {
		d.NoteImport()
	}
	part.SortOutMail(g.Group, &g.Header, g.Keys())
	part.SpareUnknownLife(c.FunctionVersion, s.Catalog.Versions(g.Group.Public().Function))
	if err := d.Import(part, c.FunctionVersion, s.Time.Now().UnixMilli(), s.LeapTime()); err != nil {
		s.replyAfterRead(g, c, core.Linearizable, route.Refusal(call.Conflict, "%v", err))
		return
	}
	if c.SameMail && part.Next != "" && !mutant.On("a message between an import's parts goes unseen") {
		d.NoteDealings()
	}
	if c.Restores {
		s.raiseBarrier(d.Draft, state.Barrier{Version: c.Began, Imported: part.Next == ""})
	}
	if part.Next == "" {
		d.TakeMigrations(part, s.Catalog.Versions(g.Group.Public().Function), c.Restores)
	}
	var result []byte
	if d.Header.Importing {
		result = []byte("installing")
	}
	d.Record(c.ID, state.Record{Digest: state.Digest("", nil), Result: result})
	g.migrating = migrating{}
	s.commit(g, c, d, func(a *route.Answer) { a.Result = result })
	if part.Next == "" {
		s.Moves.TellSites(g.Replica, parts.RouteOf(g.Replica))
	}
	s.install(g)
}

// checkMail refuses an import that would undo one side of a message, unless its operator has allowed that.
func (s *Server) checkMail(g *group, c *route.Call, part *state.Archive) verdict {
	if !c.SameMail || mutant.On("an import undoes one side of a trade") {
		return goOn
	}
	var with string
	switch peer, moved := part.MailHasMoved(g.Group, g.Keys()); {
	case peer != "":
		with = strconv.Quote(string(peer))
	case moved:
		with = "groups that it has forgotten"
	case part.From != "" && part.Next == "" && state.MailHasMovedAmidImport(g.Keys()):
		with = "a group that it has dealt with during the import"
	default:
		return goOn
	}
	s.replyAfterRead(g, c, core.Linearizable, route.Refusal(call.Conflict, "%q and the archive differ in their messages with %s, so the import could double or lose what those have moved. "+
		"Patch the group instead, or give --despite-messages (over HTTP, despite_messages=true)", g.Group, with))
	return stop
}

// awaitImport keeps a call until the group's import is installed, which this node may have inherited.
func (s *Server) awaitImport(g *group, c *route.Call) {
	if v := s.admit(g, c, installImport); v == goOn {
		s.install(g)
		s.wait(g, c, forImport)
	}
}

// install goes on with an import, as fast as its writes commit.
func (s *Server) install(g *group) {
	if !g.Header.Importing || g.Congested() {
		return
	}
	d, why := g.begin(installImport)
	if why != nil {
		return
	}
	d.Install(g.Group, s.Time.Now().UnixMilli())
	s.write(g, d, func(ok bool) {
		if ok && g.Owns() {
			s.install(g)
		}
	})
}
