package invoke

import (
	"fmt"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/node/route"
	"tagalong/internal/node/state"
)

// A fit is how a state stands to some code.
type fit uint8

const (
	fits      fit = iota
	skipsHook     // it has missed a hook that was dropped before lists, and goes without. A copy can't tell if its owner's state has too
	lacksSteps
	isAhead // it has had a step or a hook that the code lacks, which only a restore can have taken back
)

// fitOf compares a state with the last of some versions, which include its writer.
func fitOf(versions []function.Deployment, header *state.Header) fit {
	d := &versions[len(versions)-1]
	if header.FunctionVersion == d.Version && header.Unmigrated == 0 || header.NeverWritten() && !mutant.On("a new group is migrated") {
		return fits
	}
	switch had := header.Migrations(versions); {
	case header.IsAhead(versions):
		return isAhead
	case len(had) < len(d.Manifest.Migrations), d.HasHook():
		return lacksSteps
	case len(had) == 0 && d.LastHook() > header.Form() && !mutant.On("copy overlooks a dropped hook"):
		return skipsHook
	}
	return fits
}

// judge says what must happen to a state before a job's code may run on it, or refuses the job if nothing can.
func (job *Job) judge(versions []function.Deployment, header *state.Header) *route.Answer {
	f := fitOf(versions, header)
	if f == isAhead && !mutant.On("code runs on a state with other steps") {
		return refuseAhead(job.Group, versions, header)
	}
	job.Outdated = f == lacksSteps || header.MayOweHooks()
	job.Doubtful = (job.Outdated || f == skipsHook) && !mutant.On("a copy answers from a state that lacks a step")
	return nil
}

func refuseAhead(group call.Group, versions []function.Deployment, header *state.Header) *route.Answer {
	d, had := &versions[len(versions)-1], header.Migrations(versions)
	lacked := fmt.Sprintf("the migrations %q, and a restore has since left its function with %q", []string(had), d.Manifest.Migrations)
	if function.Follows(d.Manifest.Migrations, had) {
		lacked = fmt.Sprintf("the hook of version %d, and a restore has since left its function with earlier code", d.LackedHook(versions, header.Form()))
	}
	return &route.Answer{Err: call.Crashf("%q has had %s: import or restore the group, or bring its code back with `tagalong rollback %s %d`", group, lacked, d.Name, header.Form())}
}

// bindStep makes a job the next migration of an outdated state: the current code's, or the hook of an earlier version unless that is zero.
func (job *Job) bindStep(versions []function.Deployment, header *state.Header, hook uint64) *function.Deployment {
	d := &versions[len(versions)-1]
	job.Method, job.Write, job.Private = function.MigrateMethod, true, true
	if rest := d.Manifest.Migrations[min(len(header.Migrations(versions)), len(d.Manifest.Migrations)):]; hook != 0 {
		d = &versions[hook-1]
	} else if len(rest) > 0 {
		job.Method, job.Unmigrated = function.MigrationMethod(rest[0]), mutant.Zero("one step counts as all", uint16(len(rest)-1))
	}
	job.Argument = fmt.Appendf(nil, `{"from":%d,"to":%d}`, function.NumberForHooks(versions, header.FunctionVersion), d.Version)
	return d
}

func (iv *Invoker) versionsOf(group state.Group) []function.Deployment {
	return iv.Catalog.Versions(group.Public().Function)
}

// fit is fitOf for the current code. A node that is behind can't tell, and says that steps are lacking.
func (iv *Invoker) fit(group state.Group, header *state.Header) fit {
	versions := iv.versionsOf(group)
	if uint64(len(versions)) < max(header.Form(), 1) {
		return lacksSteps
	}
	return fitOf(versions, header)
}

// Outdated reports whether a state must be migrated before its function's current code may run on it, or may have to be.
func (iv *Invoker) Outdated(group state.Group, header *state.Header) bool {
	return header.MayOweHooks() || iv.fit(group, header) >= lacksSteps
}

// SkipsHook reports whether a state goes without a hook that was dropped, and has yet to say so.
func (iv *Invoker) SkipsHook(group state.Group, header *state.Header) bool {
	return !header.MayOweHooks() && iv.fit(group, header) == skipsHook
}

// NextHook gives the earlier version whose hook a state is to get first, or zero.
func (iv *Invoker) NextHook(group state.Group, header *state.Header, keys state.Keys) uint64 {
	if hooks := state.OwedHooks(header, keys, iv.versionsOf(group)); len(hooks) > 0 {
		return hooks[0]
	}
	return 0
}

// MigratedSince reports whether a migration lies between a state and the code that ran a site's write, or may lie there.
func (iv *Invoker) MigratedSince(group state.Group, header *state.Header, w *state.Write) bool {
	versions, ran := iv.versionsOf(group), w.Record.FunctionVersion
	if header.NeverWritten() || header.FunctionVersion == ran && header.Unmigrated == 0 {
		return false
	}
	return uint64(len(versions)) < max(ran, header.Form()) || len(header.Migrations(versions)) > 0 || function.HookBetween(versions, ran, header.Form()) != 0
}

// LoadMigration gives the answer to a call that has to wait for the code of a state's next migration, or nil.
func (iv *Invoker) LoadMigration(group state.Group, header *state.Header, keys state.Keys) *route.Answer {
	job, refusal := iv.Prepare(&route.Call{Group: group, Op: route.Migrate, FunctionVersion: iv.NextHook(group, header, keys)}, header)
	if job != nil {
		iv.Release(job)
	}
	return refusal
}

// Revert binds a job to the latest code that fits a copy's state, while its owner can't be asked for a migration. If it can't, it gives the answer.
// The caller must pass that version's rules too, so that a rule which either has narrowed holds.
func (iv *Invoker) Revert(c *route.Call, job *Job, header *state.Header) *route.Answer {
	var d *function.Deployment
	for versions := iv.versionsOf(c.Group); d == nil && uint64(len(versions)) >= max(header.Form(), 1); versions = versions[:len(versions)-1] {
		if fitOf(versions, header) == fits {
			d = &versions[len(versions)-1]
		}
	}
	method, err := Check(d, job.Group, job.Method, job.Caller)
	if err != nil || method.Write != job.Write {
		return route.NotNow(call.NoQuorum, "this call needs version %d of %q, and only the owner of %q can migrate it", job.Deployed, job.Group.Function, job.Group)
	}
	if refusal := iv.bind(job, d, c.Op); refusal != nil {
		return refusal
	}
	job.Outdated, job.Doubtful = false, false
	job.narrowed = iv.Catalog.Current(d.Name).Manifest.Methods[job.Method].Access < method.Access
	job.seedHashing(c, header)
	return nil
}
