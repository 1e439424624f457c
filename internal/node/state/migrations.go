package state

import (
	"slices"

	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/node/mutant"
	"tagalong/internal/version"
	"tagalong/internal/wire"
)

// Steps are the names of some migrations, in order.
type Steps []string

// Code implements wire.Value.
func (s *Steps) Code(c *wire.Coder) { wire.Each(c, (*[]string)(s), wire.String[string]) }

// Migrations lists the steps that a state has had. The function's versions must include its writer.
func (h *Header) Migrations(versions []function.Deployment) Steps {
	if h.FunctionVersion == 0 || h.NeverWritten() {
		return nil
	}
	steps := versions[h.FunctionVersion-1].Manifest.Migrations
	return steps[:max(len(steps)-int(h.Unmigrated), 0)]
}

// Form is the latest version of the function that is known to take a state's keys as they are.
func (h *Header) Form() uint64 { return max(h.FunctionVersion, uint64(h.SkippedTo)) }

// IsAhead reports whether a state has had a step or a hook that the last of some versions lacks. They must include its Form.
func (h *Header) IsAhead(versions []function.Deployment) bool {
	if h.Form() == 0 || h.NeverWritten() {
		return false
	}
	d := &versions[len(versions)-1]
	lacksHook := d.LackedHook(versions, h.Form()) != 0 && !mutant.On("code runs on a state with a later hook")
	return lacksHook || !function.Follows(d.Manifest.Migrations, h.Migrations(versions))
}

// NameWriter says in a new archive which code its state is of, and which migrations that has had.
func (a *Archive) NameWriter(header *Header, keys Keys, versions []function.Deployment) {
	if a.WriterVersion > 0 {
		a.Writer = versions[a.WriterVersion-1].Code
	}
	a.Migrations, a.Owed = header.Migrations(versions), OwedHooks(header, keys, versions)
	a.Postponed, a.Ahead = len(a.Owed) > 0, header.IsAhead(versions)
}

// CheckMigrations refuses an archive that has had steps which a function's current version lacks.
func (a *Archive) CheckMigrations(current *function.Deployment) *call.Error {
	if function.Follows(current.Manifest.Migrations, a.Migrations) || mutant.On("an import may have had any migrations") {
		return nil
	}
	return call.Errorf(call.Conflict, "the archive has had the migrations %.100q, and %q has %q: first deploy code whose list begins with the archive's",
		[]string(a.Migrations), current.Name, current.Manifest.Migrations)
}

// VersionAmong gives the version of a function that an imported state counts as written by. That is its writer, if the cluster has had that code,
// or else the first that has all of its steps. It is zero if neither tells.
func (a *Archive) VersionAmong(versions []function.Deployment) uint64 {
	hasSteps := func(d function.Deployment) bool { return function.Follows(d.Manifest.Migrations, a.Migrations) }
	if writer := a.WriterAmong(versions); len(a.Migrations) == 0 || writer != 0 && hasSteps(versions[writer-1]) {
		return writer
	}
	return uint64(slices.IndexFunc(versions, hasSteps) + 1)
}

// TakeMigrations follows the import of an archive's last part, and says what the state still owes.
func (d *Draft) TakeMigrations(a *Archive, versions []function.Deployment, restores bool) {
	h := &d.Header
	if h.Unmigrated, h.SkippedTo = 0, 0; h.FunctionVersion != 0 && !mutant.On("an import counts as migrated") {
		h.Unmigrated = uint16(max(len(versions[h.FunctionVersion-1].Manifest.Migrations)-len(a.Migrations), 0))
	}
	// The backup's cluster ran this code on it, or an operator has said that the code takes it.
	if latest := len(versions); latest > 0 && versions[latest-1].LackedHook(versions, h.FunctionVersion) != 0 && (!restores || !a.Ahead) {
		h.SkippedTo = uint32(latest)
	}
	// An empty archive makes the group new, whatever messages it keeps.
	h.Unwritten = h.FunctionVersion == 0 && a.From == "" && !slices.ContainsFunc(a.Keys, isValueOrTimer) && !mutant.On("an emptied group is migrated")
	d.OweHooks(a.owedHooks(versions, restores))
}

func isValueOrTimer(ch Change) bool { return ch.Key[:1] == valueKeys || ch.Key[:1] == timerKeys }

// Needs is the least version of a cluster that can take the archive, or zero if any can.
func (a *Archive) Needs() version.Cluster {
	if len(a.Migrations) > 0 || len(a.Owed) > 0 || a.Postponed || a.Ahead || a.migrate || slices.ContainsFunc(a.Keys, isSeat) {
		return version.Fourth
	}
	return 0
}
