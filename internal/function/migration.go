package function

import (
	"slices"

	"tagalong/internal/call"
)

// Migrates reports whether a version has a migration.
func (d Deployment) Migrates() bool {
	_, has := d.Manifest.Methods[MigrateMethod]
	return has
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
