package state

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/wire"
)

// A state may owe the hooks of earlier versions, which then run from their own modules before anything else.
// Either an earlier release has postponed them, or an operator has named them at an import.

// Hooks are versions of a function that have a hook.
type Hooks []uint64

// Code implements wire.Value.
func (h *Hooks) Code(c *wire.Coder) { wire.Each(c, (*[]uint64)(h), wire.Uint[uint64]) }

// postponement is the value of postponedKey. An earlier release names the first hook and those to leave out. Since version.Fourth all are listed.
type postponement struct {
	First          uint64
	Spared, Listed Hooks
}

func (p *postponement) Code(c *wire.Coder) {
	wire.Uint(c, &p.First)
	if wire.Uint(c, new(uint64)); wire.More(c, len(p.Spared)+len(p.Listed) > 0) {
		p.Spared.Code(c)
	}
	if wire.More(c, len(p.Listed) > 0) {
		p.Listed.Code(c)
	}
}

// MayOweHooks is false if OwedHooks has none for certain.
func (h *Header) MayOweHooks() bool { return h.Postponed || h.Undone }

// OwedHooks lists, in order, the hooks that a state is to get before its function's current migrations.
func OwedHooks(header *Header, keys Keys, versions []function.Deployment) Hooks {
	var p postponement
	if !header.MayOweHooks() || header.Form() > uint64(len(versions)) {
		return nil
	}
	if load(keys, postponedKey, &p); len(p.Listed) > 0 {
		return p.Listed
	}
	if i := slices.IndexFunc(versions, func(d function.Deployment) bool { return d.Listed }); i > 0 {
		versions = versions[:i] // nothing has been postponed since
	}
	hooks := function.PostponedHooks(versions, header.Form(), p.First)
	if len(hooks) > 0 && !header.Postponed && versions[hooks[0]-1].Original() > header.Form() {
		return nil // it is a later hook than the one that was undone
	}
	return slices.DeleteFunc(hooks, func(v uint64) bool { return slices.Contains(p.Spared, v) })
}

// OweHooks replaces those. A list that isn't empty needs version.Fourth.
func (d *Draft) OweHooks(hooks Hooks) {
	if len(hooks) > 0 {
		d.set(postponedKey, wire.Encode(&postponement{Listed: hooks}))
	} else if d.Header.Postponed {
		d.delete(postponedKey)
	}
	d.Header.Postponed, d.Header.Undone = len(hooks) > 0, false
	d.endStall(StreamPosition{At: Whole}) // an earlier release listed a failed migration as that of no stream
}

// EndMigration follows a step, or the first of OwedHooks.
func (d *Draft) EndMigration(owedHook bool) {
	var p postponement
	if d.Header.SkippedTo = 0; !owedHook {
		d.OweHooks(nil)
	} else if load(d, postponedKey, &p); len(p.Listed) > 0 { // an earlier release's record goes by the state's writer
		d.OweHooks(p.Listed[1:])
	} else if !d.Header.Postponed { // the hooks after one that was undone are owed too
		d.Header.Postponed, d.Header.Undone = true, false
		d.set(postponedKey, wire.Encode(&p))
	}
}

func (h Hooks) among(versions []function.Deployment) bool {
	return !slices.ContainsFunc(h, func(v uint64) bool { return v == 0 || v > uint64(len(versions)) || !versions[v-1].HasHook() })
}

// owedHooks goes by the operator's answer. A restore needs none, since it brings back the versions too.
func (a *Archive) owedHooks(versions []function.Deployment, restores bool) Hooks {
	owes := a.Answered || restores && (a.Postponed || a.undone)
	switch writer := a.WriterAmong(versions); {
	case !owes || len(a.Migrations) > 0:
		return nil
	case (a.Answered || len(a.Owed) > 0 && writer == a.WriterVersion) && a.Owed.among(versions):
		return slices.DeleteFunc(slices.Clone(a.Owed), func(v uint64) bool { return versions[v-1].Code == versions[len(versions)-1].Code })
	case writer != 0:
		return function.PostponedHooks(versions, writer, 0)
	}
	return nil
}

// CheckHooks refuses an archive if only an operator can tell which hooks it needs. A hook may have been dropped or replaced
// because it had done its work, or because it was bad.
func (a *Archive) CheckHooks(versions []function.Deployment) *call.Error {
	if len(a.Keys) > 0 && a.NamesNoWriter() && function.MayHaveMigrated(versions, 0) {
		return new(*function.ErrMayBeMigrated)
	}
	writer, latest := a.WriterAmong(versions), uint64(len(versions))
	missed, undone := function.HooksAfter(versions, writer, latest-1), function.UndoneHook(versions, writer, latest)
	switch {
	case len(a.Migrations) > 0:
	case a.Answered:
		if !slices.IsSorted(a.Owed) || slices.ContainsFunc(a.Owed, func(v uint64) bool { return v <= writer }) || !a.Owed.among(versions) {
			return call.Errorf(call.BadRequest, "the archive may have missed the hooks of versions %v, so it can't get those of %v", function.HooksAfter(versions, writer, latest), a.Owed)
		}
	case a.HandedOver:
	case writer != 0 && len(missed) > 0:
		return call.Errorf(call.Conflict, "the archive has not had the hooks of versions %v, which later deploys have dropped or replaced. "+
			"Name those that its keys need, as in `tagalong import --hooks %d`, or give `--hooks current`. The current version's migrations run either way", missed, missed[0])
	case undone != 0 && (!versions[latest-1].Migrates() || versions[latest-1].LackedHook(versions, writer) != 0):
		return call.Errorf(call.Conflict, "the archive has had the hook of version %d, and the function has since gone back to earlier code: "+
			"deploy code that takes the archive's keys, or give `--hooks current` if the present code does", undone)
	case a.Postponed && (writer == latest || !versions[latest-1].Migrates()):
		return call.Errorf(call.Conflict, "the archive has yet to get a hook that was postponed, and %q lacks it here: deploy code that has it, or give `--hooks current` to go without", versions[0].Name)
	}
	return nil
}
