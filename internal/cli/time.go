package cli

import (
	"time"

	"github.com/spf13/cobra"

	"tagalong/internal/tools/operate"
)

func init() { register(timeCommand) }

func timeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "time", GroupID: groupOperate, Args: operands(0, 0),
		Short: "Show the cluster's time, and the clocks that differ from it",
		Long: `Show the cluster's time, and the clocks that differ from it.

Keys, timers and players' tokens go by that time. It follows most regionals' clocks while they are within 10 s of it.
If they jump further it goes on without them, until they are put right or "tagalong time accept" is run.
After a power cut of every machine it goes on from where it stood, and slowly catches up with them.
If the cut took over ten minutes, the calls that need the time wait for that command.`,
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, _ []string) error {
		clocks, err := cluster.Clocks(cmd.Context())
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, clocks)
		}
		return printClocks(cmd, clocks)
	})
	cmd.AddCommand(acceptClocksCommand())
	return cmd
}

func acceptClocksCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "accept", Args: operands(0, 0),
		Short: "Have the cluster's time jump to the regionals' clocks",
		Long: `Have the cluster's time jump to what most regionals' clocks show. First make sure that they are right.

A jump ahead ends the keys and rings the timers that it passes, and that can't be undone.
After a jump back, calls see an earlier time than before, and groups may refuse UUIDv7 request IDs for the length of the jump.`,
		Example: "  tagalong time\n  tagalong time accept",
	}
	back, asJSON := cmd.Flags().Bool("back", false, "accept clocks that are behind the cluster's time"), jsonFlag(cmd)
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, _ []string) error {
		jumpMs, clocks, err := cluster.AcceptClocks(cmd.Context(), *back)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, struct {
				JumpMs int64 `json:"jump_ms"`
				operate.Clocks
			}{jumpMs, clocks})
		}
		if jumpMs != 0 {
			printf(cmd, "The time has jumped to %s what it was.\n", operate.Gap(jumpMs))
		}
		return printClocks(cmd, clocks)
	})
	return cmd
}

func printClocks(cmd *cobra.Command, clocks operate.Clocks) error {
	printf(cmd, "The cluster's time is %s. ", clocks.Time.UTC().Format(time.RFC3339))
	if clocks.InDoubt() {
		printf(cmd, "Some nodes doubt it, and refuse the calls that need it; `tagalong status` says why. ")
	}
	switch {
	case clocks.AheadMs == nil:
		printf(cmd, "It goes on by itself, since too few regionals answer with clocks that agree.\n")
	case clocks.CatchingUp:
		printf(cmd, "It lags: %s.\n", clocks.CatchUp())
	case clocks.Jumped():
		printf(cmd, "Most regionals' clocks are %s it. If they are right: %s\n", operate.Gap(*clocks.AheadMs), clocks.Command())
	default:
		printf(cmd, "It follows the regionals' clocks.\n")
	}
	rows := [][]any{{"NODE", "KIND", "CLOCK"}}
	for _, n := range clocks.Nodes {
		if n.AheadMs != 0 {
			rows = append(rows, []any{n.Name, n.Kind, operate.Gap(n.AheadMs) + " it"})
		}
	}
	if len(rows) == 1 {
		return nil
	}
	printf(cmd, "\n")
	return printTable(cmd, rows)
}
