package operate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tagalong/client"
	"tagalong/internal/archives"
	"tagalong/internal/call"
	"tagalong/internal/function"
)

// Hooks is an operator's word on which Migrate hooks some saved state needs. Unlike a named migration, a hook leaves no trace,
// and the first release didn't even record which version wrote a group: see journal/decisions/messages-and-backups/first-backups.md.
type Hooks struct {
	Given    bool
	None     bool     // not even the current version's
	Versions []uint64 // whose hooks run before the current version's
}

// ParseHooks reads "none", "current" or a list of versions.
func ParseHooks(text string) (Hooks, error) {
	hooks := Hooks{Given: true, None: text == "none"}
	if hooks.None || text == "current" {
		return hooks, nil
	}
	for field := range strings.SplitSeq(text, ",") {
		version, err := strconv.ParseUint(field, 10, 64)
		if err != nil || version == 0 {
			return Hooks{}, errors.New("give none, current, or versions such as 2,5")
		}
		hooks.Versions = append(hooks.Versions, version)
	}
	hooks.Versions = slices.Compact(slices.Sorted(slices.Values(hooks.Versions)))
	return hooks, nil
}

// HooksError names the groups for which a restore needs an answer. Nothing has been changed.
type HooksError struct {
	Groups []call.Group `json:"may_migrate_again"`
}

func (e *HooksError) Error() string {
	return fmt.Sprintf("the first release didn't record whether %d groups, such as %q, had been migrated, so nothing was restored (--json names them all). "+
		"Give --hooks current if the hook is safe to run twice or they had not been called since its deploy, and --hooks none if they had", len(e.Groups), e.Groups[0])
}

// checkForRestore says whether the answer will do for a backup that has some groups in doubt.
func (h Hooks) checkForRestore(inDoubt []call.Group) error {
	if len(h.Versions) > 0 {
		return errors.New("a restore's --hooks is current or none, since each function has its own versions")
	}
	if len(inDoubt) > 0 && !h.Given {
		return &HooksError{inDoubt}
	}
	return nil
}

// nameWriter gives a writer, among a function's versions, to an archive that names none.
func (h Hooks) nameWriter(archive *archives.Archive, versions []client.Deployment) {
	recorded, latest := archive.LastRecordedVersion(), uint64(len(versions))
	if early := earlyVersions(versions); h.None && function.MayHaveMigrated(early, recorded) {
		recorded = uint64(len(early))
	} else if h.None {
		recorded = latest
	}
	archive.WriterVersion = recorded
	if recorded > 0 && (recorded < latest || recorded == latest && (h.None || !h.Given)) {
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

// mayMigrateAgain reports whether a hook may have run on a saved group since the last call that it has a record of.
func (c *contents) mayMigrateAgain(g call.Group, archive *archives.Archive) bool {
	return archive.NamesNoWriter() && function.MayHaveMigrated(earlyVersions(versionsOf(c.Functions, g.Function)), archive.LastRecordedVersion())
}

// AnswerHooks puts the operator's word, if any, in an archive that is to be imported.
func (c *Cluster) AnswerHooks(ctx context.Context, archive *archives.Archive, name string, hooks Hooks) error {
	if !hooks.Given && !archive.NamesNoWriter() {
		return nil
	}
	all, err := c.Functions(ctx)
	if err != nil {
		return err
	}
	versions := versionsOf(all, name)
	switch latest := uint64(len(versions)); {
	case archive.NamesNoWriter() && !hooks.Given && function.MayHaveMigrated(versions, 0): // it may be from any cluster, so its records prove nothing
		return function.ErrMayBeMigrated
	case archive.NamesNoWriter():
		hooks.nameWriter(archive, versions)
		archive.HandedOver = true // a writer that was only guessed doesn't vouch for the level
	case hooks.None && latest > archive.WriterAmong(versions) && versions[latest-1].HasHook():
		return errors.New("the archive has not had the current version's hook, which always runs: give --hooks current")
	}
	if hooks.Given {
		archive.Answered, archive.Postponed, archive.Owed = true, false, hooks.Versions
	}
	return nil
}
