package function

import "tagalong/internal/call"

// Migrates reports whether a version has a migration.
func (d Deployment) Migrates() bool {
	_, has := d.Manifest.Methods[MigrateMethod]
	return has
}

// ErrMayBeMigrated refuses an archive whose writer is unknown.
var ErrMayBeMigrated = call.Errorf(call.Conflict, "the first release didn't record whether this state had been migrated: "+
	"use `tagalong import --unsure migrate` if it had not or the migration is safe to run twice, and `--unsure keep` if it had")
