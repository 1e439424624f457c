package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"tagalong/client"
	"tagalong/internal/archives"
	"tagalong/internal/call"
	"tagalong/internal/tools/operate"
)

func init() { register(exportCommand, importCommand, dumpCommand) }

func export(cmd *cobra.Command, cluster *operate.Cluster, g call.Group) ([]byte, error) {
	return operate.Get(cmd.Context(), cluster, func(a *client.Admin) ([]byte, error) { return a.ExportPartial(cmd.Context(), g.Function, g.Name) })
}

func exportCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "export FUNCTION/GROUP FILE|-", GroupID: groupOperate, Short: "Save one group's state to a file", Args: operands(2, 2)}
	overwrite := cmd.Flags().Bool("overwrite", false, "replace the file if it exists")
	cmd.RunE = targetFlags(cmd).onGroup(func(cmd *cobra.Command, cluster *operate.Cluster, g call.Group, rest []string) error {
		state, err := export(cmd, cluster, g)
		if err != nil {
			return err
		}
		info, err := archives.Describe(state)
		if err != nil {
			return err
		}
		err = saveFile(cmd, rest[0], func(string) bool { return *overwrite }, func(w io.Writer) (string, error) {
			_, err := w.Write(state)
			return rest[0], err
		})
		if err == nil && info.Lack != nil {
			return fmt.Errorf("it is saved, but %w", info.Lack)
		}
		return err
	})
	return cmd
}

func importCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "import FUNCTION/GROUP [FILE|-]", GroupID: groupOperate, Short: "Replace a group's state with an exported one", Args: operands(1, 2)}
	backup := cmd.Flags().String("backup", "", "take the group's state from this backup `file`, in place of an export")
	cmd.PreRunE = func(cmd *cobra.Command, args []string) error {
		if (*backup == "") != (len(args) == 2) {
			return usageError(cmd, errors.New("import needs either a FILE or --backup"))
		}
		return nil
	}
	despiteMessages := cmd.Flags().Bool("despite-messages", false, "go on though the group has sent or taken messages since, and double or lose what those have moved")
	from := cmd.Flags().String("from", "", "take the state of this other `function`, whose keys the group's own understands")
	hooks := hooksFlag(cmd, "if import asks: the `versions` whose Migrate hooks the state needs, such as 2,5, or current, or none")
	cmd.RunE = targetFlags(cmd).onGroup(func(cmd *cobra.Command, cluster *operate.Cluster, g call.Group, rest []string) error {
		state, err := readImport(cmd, g, *backup, rest)
		if err != nil {
			return err
		}
		archive, err := archives.Parse(state)
		if err != nil {
			return call.Errorf(call.BadRequest, "%v", err)
		}
		if err := cluster.AnswerHooks(cmd.Context(), archive, g.Function, *hooks); err != nil {
			return err
		}
		if err := handOver(archive, cmp.Or(*from, g.Function), g.Function); err != nil {
			return err
		}
		state = archive.Bytes()
		seen, err := operate.Get(cmd.Context(), cluster, func(a *client.Admin) (client.GroupInfo, error) { return a.Inspect(cmd.Context(), g.Function, g.Name) })
		if err != nil && client.CodeOf(err) != client.NotFound {
			return err
		}
		// Once only: a second import would undo the writes that followed the first.
		return cluster.ChangeOnce(cmd.Context(), func(a *client.Admin) error {
			return a.ImportWith(cmd.Context(), g.Function, g.Name, state, client.ImportOptions{Seen: seen.Version, DespiteMessages: *despiteMessages})
		})
	})
	return cmd
}

func readImport(cmd *cobra.Command, g call.Group, backup string, files []string) ([]byte, error) {
	if backup == "" {
		return readInput(cmd, files[0])
	}
	file, err := os.Open(backup)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return operate.SavedGroup(file, g)
}

func dumpCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "dump FUNCTION/GROUP",
		GroupID: groupOperate,
		Short:   "Print a group's keys and timers as JSON",
		Long:    "Print a group's keys and timers as JSON. It runs no code, so it neither creates the group nor migrates it.\nA key that has just ended may still be listed, with its \"expires\".",
		Args:    operands(1, 1),
	}
	jsonFlag(cmd) // as on every command that reports
	cmd.RunE = targetFlags(cmd).onGroup(func(cmd *cobra.Command, cluster *operate.Cluster, g call.Group, _ []string) error {
		state, err := export(cmd, cluster, g)
		if err != nil {
			return err
		}
		archive, err := archives.Parse(state)
		if err != nil {
			return err
		}
		if lack := archive.Lack(); lack != nil {
			cmd.PrintErrln("Warning:", printable(lack.Error()))
		}
		return printJSON(cmd, archive.Contents(time.Time{}))
	})
	return cmd
}

// handOver checks that an archive is one function's, and makes it another's if they differ.
func handOver(archive *archives.Archive, from, to string) error {
	if archive.Function != "" && archive.Function != from {
		return call.Errorf(call.Conflict, "the archive holds state of the function %q, not of %q; --from %[1]s takes it all the same", archive.Function, from)
	}
	archive.Function, archive.HandedOver = to, archive.HandedOver || from != to
	return nil
}
