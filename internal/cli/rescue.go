package cli

import (
	"io"

	"github.com/spf13/cobra"

	"tagalong/internal/server"
	"tagalong/internal/tools/operate"
)

func init() { register(rescueCommand) }

func rescueCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "rescue FILE STORE...",
		GroupID: groupOperate,
		Short:   "Make a backup from the stores of a cluster that can't start",
		Long: `Make a backup from the stores of a cluster that can't start, as when its folders were copied at different moments.

Stop the nodes, and bring their stores to one machine: "store" in each node's folder, and any "store.aside-TIME" beside it.
They are left as they are. Each is copied to $TMPDIR while it is read. Restore the file into a new cluster.

Each group is taken from its latest replica, and has every write that was saved before the earliest store was copied.
If that isn't sure of some groups, or two disagree on a message, it names them, saves all that it has to FILE` + partialSuffix + `, and exits 1.
Their waiting messages are kept as "may have run".`,
		Example: "  tagalong rescue city.backup /mnt/*/store*",
		Args:    operands(2, -1),
	}
	save := backupFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return save(args[0], func(w io.Writer) (operate.Summary, error) {
			stopped, err := server.ReadStopped(args[1:])
			if err != nil {
				return operate.Summary{}, err
			}
			return operate.Rescue(w, stopped)
		})
	}
	return cmd
}
