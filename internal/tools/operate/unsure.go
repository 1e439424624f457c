package operate

import (
	"context"
	"fmt"
	"slices"

	"tagalong/client"
	"tagalong/internal/archives"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/version"
)

// Unsure is the operator's word on state from the first release that may or may not have been migrated.
// That release's archives don't say which version wrote them, and a migration leaves no trace: see journal/decisions/messages-and-backups/first-backups.md.
// To an import it also says whether to run a migration that has been dropped.
type Unsure string

// The answers.
const (
	Unasked Unsure = ""
	Migrate Unsure = "migrate"
	Keep    Unsure = "keep"
)

// UnsureError names the groups for which a restore needs an answer. Nothing has been changed.
type UnsureError struct {
	Groups []call.Group `json:"may_migrate_again"`
}

func (e *UnsureError) Error() string {
	return fmt.Sprintf("the first release didn't record whether %d groups, such as %q, had been migrated, so nothing was restored (--json names them all). "+
		"Give --unsure migrate if the migration is safe to run twice or they had not been called since its deploy, and --unsure keep if they had", len(e.Groups), e.Groups[0])
}

// settle names the writer of an archive that names none, among a function's versions.
func (u Unsure) settle(archive *archives.Archive, versions []client.Deployment) {
	recorded, latest := archive.LastRecordedVersion(), uint64(len(versions))
	if early := earlyVersions(versions); u == Keep && function.MayHaveMigrated(early, recorded) {
		recorded = uint64(len(early))
	} else if u == Keep {
		recorded = latest
	}
	archive.WriterVersion = recorded
	if recorded > 0 && (recorded < latest || recorded == latest && u != Migrate) {
		archive.Writer = versions[recorded-1].Code
	}
}

// earlyVersions leaves out those that were deployed after an upgrade, since they migrate no state that names no writer.
// In a cluster that has only such versions, any may stand for an earlier cluster's.
func earlyVersions(versions []client.Deployment) []client.Deployment {
	if i := slices.IndexFunc(versions, func(d client.Deployment) bool { return d.Recent }); i > 0 {
		return versions[:i]
	}
	return versions
}

// mayMigrateAgain reports whether a migration may have run on a saved group since the last call that it has a record of.
func (c *contents) mayMigrateAgain(g call.Group, archive *archives.Archive) bool {
	return archive.NamesNoWriter() && function.MayHaveMigrated(earlyVersions(versionsOf(c.Functions, g.Function)), archive.LastRecordedVersion())
}

// AskWriter settles the writer of an archive that is to be imported. It may be from any cluster, so the numbers in its records prove nothing.
func (c *Cluster) AskWriter(ctx context.Context, archive *archives.Archive, name string, unsure Unsure) error {
	if !archive.NamesNoWriter() {
		return c.settleDroppedMigration(ctx, archive, name, unsure)
	}
	all, err := c.Functions(ctx)
	versions := versionsOf(all, name)
	if unsure == Unasked && slices.ContainsFunc(versions, function.Deployment.Migrates) {
		return function.ErrMayBeMigrated
	}
	unsure.settle(archive, versions)
	archive.HandedOver = true // a writer that was only guessed doesn't vouch for the level
	return err
}

// settleDroppedMigration puts the answer in an archive that a node would refuse without one.
func (c *Cluster) settleDroppedMigration(ctx context.Context, archive *archives.Archive, name string, unsure Unsure) error {
	if unsure == Unasked {
		return nil
	}
	all, err := c.Functions(ctx)
	var versions []function.Deployment
	for _, d := range versionsOf(all, name) {
		versions = function.Append(versions, d)
	}
	if len(archive.DroppedMigrations(versions)) == 0 {
		return err
	}
	has, err := c.clusterVersion(ctx)
	if has >= version.Third || unsure == Migrate || archive.Postponed { // an earlier cluster skips it untold
		archive.Migrate, archive.Keep = unsure == Migrate, unsure == Keep
	}
	return err
}
