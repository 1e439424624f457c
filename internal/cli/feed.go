package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tagalong/client"
	"tagalong/internal/tools/operate"
)

func init() { register(feedCommand) }

func feedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "feed FUNCTION", GroupID: groupOperate, Args: operands(1, 1),
		Short: "Show or change how much a function's feed keeps, and see its named readers",
		Long: `Show or change how much a function's feed keeps, and see its named readers.

A change is dropped once it is older than --keep, or the feed has more than --gib. Three regionals store each change.
A complete feed drops nothing that a named reader has yet to acknowledge. If that fills it, the function's writes are in the end refused.
Dropping the reader frees the feed.`,
		Example: "  tagalong feed inventory --keep 6h --gib 500\n  tagalong feed inventory --drop warehouse",
	}
	flags := cmd.Flags()
	keep := flags.Duration("keep", 0, "keep changes for this `duration`, from 1m to 8760h")
	gib := flags.Float64("gib", 0, "keep up to this `number` of GiB, from 0.001 to 4096")
	drop := flags.String("drop", "", "keep nothing more for this named `reader`, which may then miss changes")
	reinstate := flags.String("reinstate", "", "keep changes again for this `reader`")
	cmd.MarkFlagsMutuallyExclusive("drop", "reinstate")
	asJSON := jsonFlag(cmd)
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error {
		var retention client.FeedRetention
		if flags.Changed("keep") {
			retention.KeepSeconds = new(int64(*keep / time.Second))
		}
		if flags.Changed("gib") {
			if !(*gib >= 0.001 && *gib <= 4096) {
				return usageError(cmd, fmt.Errorf("--gib must be from 0.001 to 4096, not %v", *gib))
			}
			retention.MaxBytes = new(uint64(*gib * (1 << 30)))
		}
		status, err := operate.Get(cmd.Context(), cluster, func(a *client.Admin) (client.FeedStatus, error) {
			return changeFeed(cmd.Context(), a, args[0], retention, *drop, *reinstate)
		})
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, status)
		}
		return printFeed(cmd, args[0], status)
	})
	return cmd
}

func changeFeed(ctx context.Context, a *client.Admin, function string, retention client.FeedRetention, drop, reinstate string) (client.FeedStatus, error) {
	if retention != (client.FeedRetention{}) {
		if status, err := a.SetFeedRetention(ctx, function, retention); err != nil || drop+reinstate == "" {
			return status, err
		}
	}
	switch {
	case drop != "":
		return a.DropReader(ctx, function, drop)
	case reinstate != "":
		return a.ReinstateReader(ctx, function, reinstate)
	}
	return a.Feed(ctx, function)
}

func printFeed(cmd *cobra.Command, function string, status client.FeedStatus) error {
	printf(cmd, "The feed of %s has %s. It keeps changes for %v, and up to %s.\n",
		printable(function), inMiB(status.Bytes), time.Duration(status.KeepSeconds)*time.Second, inMiB(status.MaxBytes))
	if status.Silent > 0 {
		printf(cmd, "%d of its shards are out of reach, and not counted.\n", status.Silent)
	}
	if len(status.Readers) == 0 {
		return nil
	}
	rows := [][]any{{"READER", "BEHIND", "FULLEST SHARD"}}
	for _, r := range status.Readers {
		held := fmt.Sprint(r.Percent, "%")
		if r.Dropped {
			held = "dropped"
		}
		rows = append(rows, []any{r.Name, inMiB(r.BehindBytes), held})
	}
	printf(cmd, "\n")
	return printTable(cmd, rows)
}

func inMiB(bytes uint64) string { return fmt.Sprintf("%.1f MiB", float64(bytes)/(1<<20)) }
