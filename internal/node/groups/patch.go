package groups

import (
	"cmp"
	"encoding/json"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/core"
	"tagalong/internal/node/invoke"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/service"
)

// patch is an operator's write. Unlike an import, it turns back no message, request record or session.
func (s *Server) patch(g *group, c *route.Call, p *state.Patch) {
	if v := s.admitOnce(g, c); v == stop {
		return
	}
	if v := s.checkFeed(g, c); v == stop {
		return
	}
	if s.VersionOf(g.Group) < g.Header.Form() {
		s.Catalog.Refresh(nil)
		s.wait(g, c, forCatalog)
		return
	}
	if err := s.checkPatch(g, p); err != nil {
		s.replyAfterRead(g, c, core.Linearizable, &route.Answer{Err: err})
		return
	}
	d := g.admitted(changeKeys)
	s.feeder.Leap(g.Replica, d.Draft)
	patched := service.Patched{Version: d.Header.Version + 1}
	patched.Set, patched.Deleted = d.Patch(p, s.Time.Now().UnixMilli())
	if prefix := s.Invoker.LocalKeys(g.Group, s.writerAfter(g, p)); prefix != "" && g.Header.Level == call.Causal && !mutant.On("a patch stamps nothing") {
		d.StampChanges(prefix, s.Time.Now().UnixMilli())
	}
	if err := invoke.CheckSize(g.Group, &g.Header, &d.Header); err != nil {
		s.Router.Answer(c, route.Refusal(call.TooLarge, "%s", err.Detail))
		return
	}
	h := &d.Header
	h.FunctionVersion = s.writerAfter(g, p)
	h.Version, h.Unwritten, d.Cause.Method = patched.Version, false, state.PatchMethod
	result, _ := json.Marshal(patched) // has nothing that could fail
	d.Record(c.ID, state.Record{Digest: state.Digest("", nil), Result: result})
	g.migration = nil // it may have mended what a migration failed on
	s.commit(g, c, d, func(a *route.Answer) { a.Result = result })
}

func (s *Server) checkPatch(g *group, p *state.Patch) *call.Error {
	h, name := &g.Header, g.Group.Public()
	if h.Version != p.IfVersion && !mutant.On("a patch fits any version") {
		return call.Errorf(call.Conflict, "%q is at version %d, not %d", g.Group, h.Version, p.IfVersion)
	}
	if err := s.checkForm(g, p); err != nil {
		return err
	}
	for _, t := range p.Timers() {
		if old, _ := state.TimerNamed(g.Keys(), t.Name); old.Method != t.Method {
			if _, err := invoke.Check(s.Catalog.Current(name.Function), name, t.Method, call.Caller{}); err != nil {
				return call.Errorf(call.BadRequest, "the timer %.100q could never run: %s", t.Name, err.Detail)
			}
		}
	}
	return nil
}

// checkForm refuses keys from the other side of a migration. Version zero is before every deploy.
func (s *Server) checkForm(g *group, p *state.Patch) *call.Error {
	if p.FunctionVersion == 0 && !p.Foreign && !p.HasMigrations {
		return nil
	}
	versions, after := s.Catalog.Versions(g.Group.Public().Function), g.Header
	after.Version, after.Unwritten, after.FunctionVersion = 1, false, s.writerAfter(g, p)
	theirs := &state.Header{Version: 1, FunctionVersion: min(p.FunctionVersion, uint64(len(versions)))}
	if !p.HasMigrations {
		p.Migrations = theirs.Migrations(versions)
	}
	if own := after.Migrations(versions); !slices.Equal(p.Migrations, own) {
		return call.Errorf(call.Conflict, `the keys have had the migrations %.100q, and %q has had the migrations %q: `+
			`bring them into the group's form, and set "migrations" to the group's`, []string(p.Migrations), g.Group, []string(own))
	}
	if after.IsAhead(versions) && !g.Header.IsAhead(versions) {
		return call.Errorf(call.Conflict, `the keys have had a migration, and %q could take no call, since its function now lacks that: `+
			`bring them into the present form, and set "function_version" to %d`, g.Group, len(versions))
	}
	if hook := function.HookBetween(versions, p.FunctionVersion, after.FunctionVersion); hook != 0 && len(p.Migrations) == 0 && (p.FunctionVersion != 0 || p.Foreign) {
		return call.Errorf(call.Conflict, `the keys are those of version %d of the function, %q has those of version %d, and version %d has a migration: `+
			`bring them into the group's form, and set "function_version" to %[3]d`, p.FunctionVersion, g.Group, after.FunctionVersion, hook)
	}
	return nil
}

// writerAfter is the version of the function whose keys a group counts as having after a patch. One that has had none takes the patch's.
func (s *Server) writerAfter(g *group, p *state.Patch) uint64 {
	if h := &g.Header; !h.Unwritten && (h.FunctionVersion != 0 || h.Bytes != 0) {
		return h.FunctionVersion
	}
	return min(cmp.Or(p.FunctionVersion, s.VersionOf(g.Group)), s.VersionOf(g.Group))
}
