package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/tools/operate"
)

func init() { register(backupCommand, restoreCommand) }

const partialSuffix = ".partial"

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "backup FILE|-",
		GroupID: groupOperate,
		Short:   "Save every function and group, while calls go on",
		Long: `Save every function and group to one file, while calls go on. The file may be new, or an earlier backup.

Each group is saved as it stood at one moment of the backup. That moment differs from group to group,
but the groups agree on every message between them, so nothing in trade is doubled or lost.

If some groups or code can't be saved, it names them, saves the rest to FILE` + partialSuffix + `, and exits 1.`,
		Args: operands(1, 1),
	}
	save := backupFlags(cmd)
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error {
		return save(args[0], func(w io.Writer) (operate.Summary, error) { return cluster.Backup(cmd.Context(), w) })
	})
	return cmd
}

// backupFlags gives the way to save a backup's file and report on it.
func backupFlags(cmd *cobra.Command) (save func(file string, write func(io.Writer) (operate.Summary, error)) error) {
	asJSON := jsonFlag(cmd)
	overwrite := cmd.Flags().Bool("overwrite", false, "replace the file even if it is no backup")
	return func(file string, write func(io.Writer) (operate.Summary, error)) error {
		var summary operate.Summary
		path := file
		mayReplace := func(name string) bool { return *overwrite && name == file || replaceable(name) }
		err := saveFile(cmd, path, mayReplace, func(w io.Writer) (_ string, err error) {
			if summary, err = write(w); summary.Partial() && path != standardStream {
				path = partialName(path)
			}
			return path, err
		})
		if err != nil {
			return err
		}
		if path == standardStream {
			cmd.SetOut(cmd.ErrOrStderr())
		}
		if err := printSummary(cmd, "Saved", summary, summary, *asJSON); err != nil {
			return err
		}
		if len(summary.Failed) > 0 {
			err = fmt.Errorf("%d groups were not saved whole, and all that was read is in %s%s", len(summary.Failed), path, listFailures(summary.Failed))
		}
		for _, lost := range summary.LostModules {
			err = errors.Join(err, fmt.Errorf("%s lacks some code: %s", path, printable(lost.Cause)))
		}
		return err
	}
}

// partialName is where an incomplete backup goes, so that it takes the place of neither a whole one nor any other file.
func partialName(path string) string {
	name := path + partialSuffix
	for n := 2; ; n++ {
		if _, err := os.Lstat(name); err != nil || holdsBackup(name, operate.IsPartialBackup) {
			return name
		}
		name = fmt.Sprintf("%s%s-%d", path, partialSuffix, n)
	}
}

// replaceable reports whether a file is empty, as from mktemp, or is an earlier backup.
func replaceable(path string) bool { return holdsBackup(path, operate.IsBackup) }

func holdsBackup(path string, is func(io.Reader) bool) bool {
	info, err := os.Lstat(path)
	if err != nil || !info.Mode().IsRegular() {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	return info.Size() == 0 || is(file)
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "restore FILE|--abandon",
		GroupID: groupOperate,
		Short:   "Put a backup into a cluster of any shape",
		Long: `Put a backup into a cluster of any shape that has no groups of its functions. Those are closed to callers until it ends.

With --overwrite it turns a cluster back to the backup. Groups that are newer are emptied, and their names stay usable.
It first stops and names the groups that need your word:
  - those of other functions that messages link to the backup's need --linked keep or --linked empty;
  - those that have been deleted since, and have a life span or owe messages, need --revive or --skip-ended.
Other deleted groups stay deleted.

If it is interrupted, its functions stay closed. Run it again with --overwrite, or reopen them as they stand with --abandon.
If some groups can't be restored, it restores the rest, names them, and exits 1. The functions stay closed if another run could help.

Only a new cluster that has no login service gets the backup's.`,
		Args: operands(0, 1),
	}
	asJSON := jsonFlag(cmd)
	var options operate.RestoreOptions
	cmd.Flags().BoolVar(&options.Overwrite, "overwrite", false, "replace the groups that the cluster has, and empty the newer ones")
	cmd.Flags().BoolVar(&options.Revive, "revive", false, "with --overwrite, bring back the groups that have ended since the backup, erased players' too")
	cmd.Flags().BoolVar(&options.SkipEnded, "skip-ended", false, "go on without the groups that have ended since the backup, and lose what they held")
	cmd.Flags().Func("linked", "with --overwrite, `keep|empty` other functions' groups that messages link to the backup's", func(text string) error {
		if options.Linked = operate.Linked(text); options.Linked != operate.KeepLinked && options.Linked != operate.EmptyLinked {
			return errors.New("give keep or empty")
		}
		return nil
	})
	hooks := hooksFlag(cmd, "if restore asks: whether groups from the first release need their Migrate hook, `current|none`")
	abandon := cmd.Flags().Bool("abandon", false, "give up the unfinished restore, and reopen its functions as they stand")
	cmd.PreRunE = func(cmd *cobra.Command, args []string) error {
		switch {
		case *abandon == (len(args) == 1):
			return usageError(cmd, errors.New("restore needs either a FILE or --abandon"))
		case options.Revive && (options.SkipEnded || !options.Overwrite):
			return usageError(cmd, errors.New("--revive needs --overwrite, and rules out --skip-ended"))
		}
		return nil
	}
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error {
		if *abandon {
			return abandonRestore(cmd, cluster, *asJSON)
		}
		file, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }()
		options.Hooks = *hooks
		result, err := cluster.Restore(cmd.Context(), file, options)
		if question, ok := errors.AsType[*operate.HooksError](err); ok && *asJSON {
			return errors.Join(err, printJSON(cmd, question))
		}
		if question, ok := errors.AsType[*operate.Question](err); ok && *asJSON {
			return errors.Join(err, printJSON(cmd, question))
		}
		if err != nil {
			return err
		}
		if result.OnlyReleased && !*asJSON {
			printf(cmd, "Ended the holds of an interrupted restore, which had put all %d groups in place. None was turned back again.\n", result.Groups)
		} else {
			err = printSummary(cmd, "Restored", result.Summary, result, *asJSON)
		}
		if !*asJSON {
			printRestored(cmd, result)
			printGroupsAhead(cmd, cluster)
			_, _ = listEndpoints(cmd, cluster) // for its warning
		}
		return errors.Join(err, flawsOf(result))
	})
	return cmd
}

// flawsOf gives what a restore that has ended leaves for its operator to look at.
func flawsOf(result operate.Restored) error {
	var flaws []error
	if len(result.Failed) > 0 {
		flaws = append(flaws, fmt.Errorf("%d groups were not restored, and their messages may be held for a day; %s%s",
			len(result.Failed), operate.AdviceAfterFailures(result.Mendable), listFailures(result.Failed)))
	}
	if len(result.WrittenLate) > 0 {
		flaws = append(flaws, fmt.Errorf("%d groups, named above, had saved writes since the restore began. They are restored, so don't run it again for them", len(result.WrittenLate)))
	}
	if len(result.Unlisted) > 0 {
		flaws = append(flaws, fmt.Errorf("a group that no list has named is left as it is, and may keep an item that the restore gave back to another%s", listFailures(result.Unlisted)))
	}
	return errors.Join(flaws...)
}

func abandonRestore(cmd *cobra.Command, cluster *operate.Cluster, asJSON bool) error {
	was, stillHeld, err := cluster.Abandon(cmd.Context())
	if err != nil {
		return err
	}
	if asJSON {
		err = printJSON(cmd, was)
	} else {
		printf(cmd, "Reopened %s.\n", strings.Join(was.Closed, ", "))
		if was.Stage == schema.Importing || was.Failed > 0 {
			printf(cmd, "Some groups may be turned back and others not, so an item in trade may be doubled or lost.\n")
		}
		printGroupsAhead(cmd, cluster)
		_, _ = listEndpoints(cmd, cluster) // for its warning
	}
	if err != nil || len(stillHeld) == 0 {
		return err
	}
	return fmt.Errorf("the messages of %d groups may be held for a day; end each hold with PUT /v1/groups/FUNCTION/GROUP/hold%s", len(stillHeld), listFailures(stillHeld))
}

func printGroupsAhead(cmd *cobra.Command, cluster *operate.Cluster) {
	problems, _ := cluster.GroupsAhead(cmd.Context()) // status shows them too
	for _, p := range problems {
		printf(cmd, "! %s\n  %s\n", printable(p.What), printable(p.Remedy))
	}
}

func printRestored(cmd *cobra.Command, result operate.Restored) {
	if result.Emptied+result.Kept > 0 {
		printf(cmd, "Emptied %d newer groups, and kept %d of functions that the backup lacks.\n", result.Emptied, result.Kept)
	}
	if result.MayHaveRun > 0 {
		printf(cmd, "%d messages may have run since at groups that were kept or deleted, so they aren't sent unasked: see `tagalong failed`.\n", result.MayHaveRun)
	}
	if result.KeptLogin {
		printf(cmd, "The backup has another login service or other origins. The cluster's own have stayed: see `tagalong players`.\n")
	}
	printGroups(cmd, result.Revived, "had ended or been deleted since the backup. They are back")
	printGroups(cmd, result.Deleted, "have been deleted since the backup. They stay deleted")
	printGroups(cmd, result.EndedAgain, "that an earlier restore had revived aren't in this backup. They have ended again")
	printGroups(cmd, result.WrittenLate, "saved writes after their function was closed, at nodes that hadn't heard. Those writes are undone too")
}

func printGroups(cmd *cobra.Command, groups []call.Group, what string) {
	if len(groups) > 0 {
		printf(cmd, "%d groups %s:\n", len(groups), what)
	}
	for _, g := range groups {
		printf(cmd, "  %s\n", printable(g.String()))
	}
}

func printSummary(cmd *cobra.Command, verb string, s operate.Summary, report any, asJSON bool) error {
	if asJSON {
		return printJSON(cmd, report)
	}
	when := fmt.Sprintf("as it stood between %s and %s", s.Began.Format(time.RFC3339), s.Ended.Format(time.RFC3339))
	if s.Rescued {
		when = "as the stores of stopped nodes had it"
	}
	printf(cmd, "%s %d functions and %d groups (%d bytes), each %s.\n", verb, s.Functions, s.Groups, s.Bytes, when)
	return nil
}

func listFailures(failed []operate.Failure) string {
	var list []byte
	for _, f := range failed {
		list = fmt.Appendf(list, "\n  %s: %s", printable(f.Group.String()), printable(f.Cause))
	}
	return string(list)
}
