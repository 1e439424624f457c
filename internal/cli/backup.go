package cli

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"tagalong/internal/tools/operate"
)

func init() { register(backupCommand, restoreCommand) }

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "backup FILE",
		GroupID: groupOperate,
		Short:   "Save every function and group, while calls go on",
		Long: `Save every function and group to one file, while calls go on.

Each group is saved as it stood at one moment of the backup. That moment differs from group to group,
but the groups agree on every message between them, so nothing in trade is doubled or lost.`,
		Args: operands(1, 1),
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error {
		var summary operate.Summary
		err := saveFile(args[0], func(file *os.File) (err error) {
			summary, err = cluster.Backup(cmd.Context(), file)
			return err
		})
		if err != nil {
			return err
		}
		return printSummary(cmd, "Saved", summary, *asJSON)
	})
	return cmd
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "restore FILE", GroupID: groupOperate, Short: "Put a backup into a fresh cluster of any shape", Args: operands(1, 1)}
	asJSON := jsonFlag(cmd)
	overwrite := cmd.Flags().Bool("overwrite", false, "replace the state of groups that the cluster already has")
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error {
		file, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }()
		summary, err := cluster.Restore(cmd.Context(), file, *overwrite)
		if err != nil {
			return err
		}
		return printSummary(cmd, "Restored", summary, *asJSON)
	})
	return cmd
}

func printSummary(cmd *cobra.Command, verb string, s operate.Summary, asJSON bool) error {
	if asJSON {
		return printJSON(cmd, s)
	}
	printf(cmd, "%s %d functions and %d groups (%d bytes), each as it stood between %s and %s.\n",
		verb, s.Functions, s.Groups, s.Bytes, s.Began.Format(time.RFC3339), s.Ended.Format(time.RFC3339))
	return nil
}
