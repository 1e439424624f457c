package operate

import (
	"tagalong/internal/archives"
	"tagalong/internal/call"
	"tagalong/internal/function"
)

// mayMigrateAgain reports whether a saved group will be migrated although it may have been. An archive of format 1
// doesn't say which version wrote it, and a migration leaves no trace in it: see journal/first-backups.md.
func (c *contents) mayMigrateAgain(g call.Group, state []byte) bool {
	if !archives.NamesNoWriter(state) {
		return false
	}
	versions := versionsOf(c.Functions, g.Function)
	archive, err := archives.Parse(state)
	if err != nil || len(versions) == 0 {
		return false
	}
	current := versions[len(versions)-1]
	_, migrates := current.Manifest.Methods[function.MigrateMethod]
	return migrates && c.groups[g] != 0 && archive.LastRecordedVersion() < current.Version
}
