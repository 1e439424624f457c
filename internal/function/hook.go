package function

import (
	"cmp"
	"slices"

	"tagalong/internal/call"
)

// hookName is the name under which a hook counts among named migrations.
const hookName = "migrate"

// MigrateMethod is a hook's method. A feed shows it for every migration.
const MigrateMethod = "$" + hookName

// HasHook reports whether a version has a hook and no named migration.
func (d Deployment) HasHook() bool { return len(d.Manifest.Migrations) == 0 && d.Migrates() }

// Migrates reports whether a version has a migration.
func (d Deployment) Migrates() bool {
	_, has := d.Method(MigrateMethod)
	return has
}

// Original is the first version that had the same code.
func (d Deployment) Original() uint64 { return cmp.Or(d.rollsBackTo, d.Version) }

// Append adds a function's next version to its earlier ones.
func Append(versions []Deployment, next Deployment) []Deployment {
	next.rollsBackTo = 0
	for i := range versions {
		if versions[i].Code == next.Code {
			next.rollsBackTo = uint64(i + 1)
			break
		}
	}
	if len(versions) > 0 {
		shareMethods(versions)
	}
	return append(versions, next)
}

// MigrationSince gives the last migration that lies between one of some versions, which Append has listed, and the latest. It is nil if none does.
// A rollback goes on from the version that it repeats, so it undoes the migrations after that one, and no earlier one.
func MigrationSince(versions []Deployment, since uint64) *Deployment {
	for v := uint64(len(versions)); v > since; {
		d := &versions[v-1]
		if d.Migrates() {
			return d
		}
		v = cmp.Or(d.rollsBackTo, v-1)
	}
	return nil
}

// HooksDuring lists the versions with a migration, after one that ran some calls, that were current between two of their times.
func HooksDuring(versions []Deployment, ran uint64, from, to int64) (hooks []uint64) {
	for i := min(ran, uint64(len(versions))); i < uint64(len(versions)); i++ {
		if d := &versions[i]; d.At <= to && (i+1 == uint64(len(versions)) || from <= versions[i+1].At) && d.Migrates() {
			hooks = append(hooks, d.Version)
		}
	}
	return hooks
}

// CommonAncestor gives the last version from which both the latest and another descend. That is the other, unless a rollback lies between them.
func CommonAncestor(versions []Deployment, other uint64) uint64 {
	v := uint64(len(versions))
	if other > v {
		return other
	}
	for v != other {
		v, other = max(v, other), min(v, other)
		v = cmp.Or(versions[v-1].rollsBackTo, v-1)
	}
	return v
}

// RolledBackSince reports whether a version after the given one is a rollback.
func RolledBackSince(versions []Deployment, since uint64) bool {
	return slices.ContainsFunc(versions, func(d Deployment) bool { return d.Version > since && d.rollsBackTo != 0 })
}

// MigrationsSince lists MigrationSince and the migrations that each was written to follow, as far as those were deployed since, earliest first.
func MigrationsSince(versions []Deployment, since uint64) (all []*Deployment) {
	for d := MigrationSince(versions, since); d != nil; d = MigrationSince(versions[:d.Original()-1], since) {
		all = append(all, d)
	}
	slices.Reverse(all)
	return all
}

// FirstMigrationSince gives the first of MigrationsSince, or nil.
func FirstMigrationSince(versions []Deployment, since uint64) *Deployment {
	return cmp.Or(MigrationsSince(versions, since)...)
}

// MigrationBetween gives a migration that keys of one version have had and those of another haven't, or nil. After a rollback it may be the earlier's.
func MigrationBetween(versions []Deployment, earlier, later uint64) *Deployment {
	earlier, later = min(earlier, uint64(len(versions))), min(later, uint64(len(versions)))
	if i := slices.IndexFunc(versions[earlier:later], Deployment.Migrates); i >= 0 { // it may have run, even if it was then rolled back
		return &versions[earlier:][i]
	}
	if had := MigrationSince(versions[:earlier], 0); had != MigrationSince(versions[:later], 0) {
		return cmp.Or(had, MigrationSince(versions[:later], 0))
	}
	return nil
}

// ErrMayBeMigrated refuses an archive whose writer is unknown.
var ErrMayBeMigrated = call.Errorf(call.Conflict, "the first release didn't record whether this state had been migrated: "+
	"use `tagalong import --unsure migrate` if it had not or the migration is safe to run twice, and `--unsure keep` if it had")

// MayHaveMigrated reports whether one of a function's versions may have migrated state since the recorded one wrote it.
func MayHaveMigrated(versions []Deployment, recorded uint64) bool {
	if recorded <= uint64(len(versions)) { // or it is another cluster's number
		versions = versions[recorded:]
	}
	return slices.ContainsFunc(versions, Deployment.Migrates)
}
