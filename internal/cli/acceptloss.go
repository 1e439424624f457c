package cli

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"tagalong/internal/server"
)

func init() { register(acceptLossCommand) }

func acceptLossCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "accept-loss STAMP DATA...",
		GroupID: groupOperate,
		Short:   "Go on from nodes' folders that were put back to an earlier state",
		Long: `Go on from nodes' folders that were put back to an earlier state, and lose the writes since.

Stop every node, and run this on each folder that was put back. STAMP is a word of your choice that you have never used before,
such as the date and time. Give all folders the same one: only nodes with the same stamp connect.
A node that was not put back must not be stamped. Start it with an empty folder and a join token.

The folders must all be from one instant, as when they were copied while every node was stopped. Snapshots that were taken
even a second apart won't do: the nodes set their stores aside, and the cluster may never start.
Make a backup from such folders with "tagalong rescue", before or after that, and restore it into a new cluster.

Check this machine's date first: versions jump ahead to it.
Feeds stop their readers with a gap. Messages that were waiting are kept as "may have run": see "tagalong failed".`,
		Example: "  tagalong accept-loss 2030-01-31T09:00 /var/lib/tagalong",
		Args:    operands(2, -1),
		RunE: func(cmd *cobra.Command, args []string) (failures error) {
			for _, dir := range args[1:] {
				now := time.Now()
				err := server.AcceptLoss(args[0], dir, now)
				if failures = errors.Join(failures, err); err == nil {
					printf(cmd, "%s is stamped. The lost writes count as made before %s.\n", printable(dir), now.UTC().Format(time.RFC3339))
				}
			}
			return failures
		},
	}
}
