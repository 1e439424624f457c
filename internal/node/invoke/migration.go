package invoke

import (
	"cmp"
	"fmt"
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
	"tagalong/internal/version"
)

func migrationArgument(from, to uint64) []byte {
	return fmt.Appendf(nil, `{"from":%d,"to":%d}`, from, to)
}

// writerBefore gives the version that a migration is told it comes from, which is always an earlier one.
func writerBefore(versions []function.Deployment, header *state.Header, migration *function.Deployment) uint64 {
	if header.FunctionVersion < migration.Version {
		return header.FunctionVersion
	}
	return function.CommonAncestor(versions, header.FunctionVersion)
}

// missed gives the migration that lies between a state and the latest of its function's versions, or nil, and whether the state owes it.
// All that concerns which code fits a state asks this. See journal/decisions/deploys/which-migration-is-owed.md.
//
// A migration that a later deploy has dropped is owed only if it was postponed: the group was then in use, and mustn't miss it.
func missed(versions []function.Deployment, header *state.Header) (migration *function.Deployment, owed bool) {
	latest := uint64(len(versions))
	if !writtenByOther(header, latest) {
		return nil, false
	}
	if migration = postponed(versions, header); migration != nil && !mutant.On("postponed migration is dropped") {
		return migration, true
	}
	migration = function.MigrationSince(versions, header.Form())
	return migration, migration != nil && migration.Version == latest
}

// postponed gives the last migration that a state lacks, if one of those has had to wait for a site.
// It may be older than the state's writer, if that was a rollback which has since been undone.
func postponed(versions []function.Deployment, header *state.Header) *function.Deployment {
	if !header.Postponed && !header.Undone {
		return nil
	}
	since := function.CommonAncestor(versions, header.Form())
	if first := function.FirstMigrationSince(versions, since); first == nil || !header.Postponed && first.Original() > header.Form() {
		return nil
	}
	return function.MigrationSince(versions, since)
}

// nextMigration gives the first of the migrations that a state owes, or nil. Those since one was postponed run in order, as they would have with no site out.
// But one that is deployed after a failure is meant to mend that, and replaces them.
func nextMigration(versions []function.Deployment, header *state.Header, keys state.Keys) *function.Deployment {
	last, owed := missed(versions, header)
	if !owed {
		return nil
	}
	if failedUnder := state.MigrationFailedUnder(header, keys); postponed(versions, header) == nil || failedUnder != 0 && failedUnder < last.Version {
		return last
	}
	return cmp.Or(append(queued(versions, header, keys), last)...)
}

// queued lists the migrations that wait behind a postponement, in order.
func queued(versions []function.Deployment, header *state.Header, keys state.Keys) []*function.Deployment {
	if postponed(versions, header) == nil {
		return nil
	}
	since, p := header.Form(), state.PostponementOf(header, keys)
	if p.Version != 0 && p.Version <= uint64(len(versions)) {
		since = max(since, versions[p.Version-1].Original()-1)
	}
	return slices.DeleteFunc(lackedSince(versions, since), func(m *function.Deployment) bool { return p.Spared.Has(m.Version) })
}

func lackedSince(versions []function.Deployment, form uint64) []*function.Deployment {
	return function.MigrationsSince(versions, function.CommonAncestor(versions, form))
}

// endMigration follows a version's migration or, with zero, finds that none is owed any more. Only a cluster that remembers can store Undone.
func endMigration(versions []function.Deployment, d *state.Draft, ran uint64, remembers bool) {
	h := &d.Header
	last, p := postponed(versions, h), state.PostponementOf(h, d)
	rolledBack := h.Postponed && function.RolledBackSince(versions, p.Version)
	rest := slices.DeleteFunc(queued(versions, h, d), func(m *function.Deployment) bool { return m.Version <= ran })
	if d.EndMigration(); ran != 0 {
		h.FunctionVersion, h.SkippedTo = ran, 0
	}
	if len(p.Spared) == 0 && last != nil && last.Version != ran {
		d.Postpone(state.Postponement{})
	} else if len(p.Spared) > 0 && len(rest) > 0 {
		d.Postpone(state.Postponement{Version: rest[0].Version, Spared: p.Spared})
		if before := rest[0].Original() - 1; before > h.Form() { // or a rollback of the next would leave a spared one as the last that is owed
			h.SkippedTo = uint32(before)
		}
	} else if rolledBack && remembers {
		h.Undone, h.SkippedTo = true, uint32(len(versions))
	}
}

// EndMigration records that a version's migration has run or, with zero, that none is owed any more.
func (iv *Invoker) EndMigration(group state.Group, d *state.Draft, ran uint64) {
	endMigration(iv.versionsOf(group), d, ran, iv.Catalog.Version() >= version.Third)
}

// Queued lists the migrations that wait behind a state's postponement, each by the first version that had its code.
func (iv *Invoker) Queued(group state.Group, header *state.Header, keys state.Keys) (hooks state.Hooks) {
	for _, m := range queued(iv.versionsOf(group), header, keys) {
		hooks = append(hooks, state.Hook(m.Original()))
	}
	return hooks
}

// readers gives the versions up to the last that can read a state without a migration.
func readers(versions []function.Deployment, header *state.Header) []function.Deployment {
	for migration, _ := missed(versions, header); migration != nil; migration, _ = missed(versions, header) {
		if migration.Version > header.Form() {
			versions = versions[:migration.Version]
		}
		versions = versions[:len(versions)-1]
	}
	return versions
}

func (iv *Invoker) versionsOf(group state.Group) []function.Deployment {
	return iv.Catalog.Versions(group.Public().Function)
}

// Migration gives the version whose migration a state needs before its function's current code may run on it, or nil.
func (iv *Invoker) Migration(group state.Group, header *state.Header) *function.Deployment {
	if migration, owed := missed(iv.versionsOf(group), header); owed {
		return migration
	}
	return nil
}

// NextMigration gives the one to run first, if Migration isn't the only one that a state owes.
func (iv *Invoker) NextMigration(group state.Group, header *state.Header, keys state.Keys) (version uint64) {
	if next := nextMigration(iv.versionsOf(group), header, keys); next != nil {
		return next.Version
	}
	return 0
}

// MigratedSince reports whether a migration lies between a state and the code that ran a site's write, or may lie there.
func (iv *Invoker) MigratedSince(group state.Group, header *state.Header, w *state.Write) bool {
	versions, ran := iv.versionsOf(group), w.Record.FunctionVersion
	if !writtenByOther(header, ran) {
		return false
	}
	from, to := min(ran, header.Form()), max(ran, header.Form())
	return uint64(len(versions)) < to || function.MigrationBetween(versions, from, to) != nil
}

// Readers gives a function's versions, up to the last that can read a state without a migration.
func (iv *Invoker) Readers(name string, header *state.Header) []function.Deployment {
	return readers(iv.Catalog.Versions(name), header)
}

// LoadMigration gives the answer to a call that has to wait for the code of a state's next migration, or nil.
func (iv *Invoker) LoadMigration(group state.Group, header *state.Header, keys state.Keys) *route.Answer {
	job, refusal := iv.Prepare(&route.Call{Group: group, Op: route.Migrate, FunctionVersion: iv.NextMigration(group, header, keys)}, header)
	if job != nil {
		iv.Release(job)
	}
	return refusal
}

// Revert binds a job to the latest code that can read a state without a migration. If it can't, it gives the answer.
// The caller must pass that version's rules too, so that a rule which either has narrowed holds.
func (iv *Invoker) Revert(c *route.Call, job *Job, header *state.Header) *route.Answer {
	versions := iv.Readers(job.Group.Function, header)
	var d *function.Deployment
	if len(versions) > 0 {
		d = &versions[len(versions)-1]
	}
	method, err := Check(d, job.Group, job.Method, job.Caller)
	if err != nil || method.Write != job.Write {
		return route.NotNow(call.NoQuorum, "this call needs version %d of %q, and the migration of %q waits for one of its sites; `tagalong status` names it",
			job.Deployed, job.Group.Function, job.Group)
	}
	if refusal := iv.load(d); refusal != nil {
		return refusal
	}
	job.Code, job.Secret, job.Version, job.Outdated, job.Doubtful = d.Code, d.Secret, d.Version, false, false
	job.narrowed = iv.Catalog.Current(d.Name).Manifest.Methods[job.Method].Access < method.Access
	if !mutant.On("old code goes by the new code's order of maps") {
		job.seedHashing(c, header)
	}
	return nil
}
