package cli

import (
	"bufio"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tagalong/client"
	"tagalong/internal/archives"
	"tagalong/internal/call"
	"tagalong/internal/tools/operate"
)

func init() { register(changesCommand, patchCommand) }

func changesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "changes FUNCTION",
		GroupID: groupOperate,
		Short:   "Print the committed writes of a function that has a feed",
		Long: `Print the committed writes of a function that has a feed, as a line of JSON each.
A write may come again: skip one whose version isn't above the last of its group.
The last line of each page also has a "cursor", from which --from goes on.
If the feed lacks changes that are yet to be printed, the command fails, unless you accept that. A line with "gap" and no group then marks the place.
With --as it is one of the readers that a complete feed names: it goes on from what that has acknowledged, and acknowledges what it prints.`,
		Args: operands(1, 1),
	}
	var q client.FeedQuery
	cmd.Flags().StringVar(&q.Cursor, "from", "", "begin after this `cursor`, and not at the feed's beginning")
	cmd.Flags().StringVar(&q.As, "as", "", "be the reader with this `name`")
	cmd.Flags().BoolVar(&q.AcceptGap, "accept-gap", false, "go on past changes that the feed no longer has")
	cmd.Flags().IntVar(&q.Readers, "readers", 1, "share the groups among this `number` of readers")
	cmd.Flags().IntVar(&q.Reader, "reader", 1, "be the one with this `number` among them")
	aboveZero(cmd, "readers", "reader")
	follow := cmd.Flags().BoolP("follow", "f", false, "wait for more")
	jsonFlag(cmd) // as on every command that reports
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error {
		show := func(page client.ChangePage) error { return printChanges(cmd, page) }
		warn := func(err error) { cmd.PrintErrln("Warning:", printable(err.Error())) }
		err := cluster.Changes(cmd.Context(), args[0], q, *follow, show, warn)
		if *follow {
			return unlessInterrupted(cmd, err)
		}
		return err
	})
	return cmd
}

func printChanges(cmd *cobra.Command, page client.ChangePage) error {
	type line struct {
		client.Change
		Cursor string `json:"cursor,omitempty"`
	}
	if page.Silent > 0 {
		cmd.PrintErrf("Warning: %d of the feed's shards are out of reach\n", page.Silent)
	}
	if page.Gap {
		printf(cmd, "{\"gap\":true}\n")
	}
	out := bufio.NewWriter(cmd.OutOrStdout())
	lines := jsonTo(out)
	for i, change := range page.Changes {
		l := line{Change: change}
		if i == len(page.Changes)-1 {
			l.Cursor = page.Cursor
		}
		_ = lines.Encode(l) // Flush reports it
	}
	return out.Flush()
}

func patchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "patch FUNCTION/GROUP --if-version N [FILE|-]",
		GroupID: groupOperate,
		Short:   "Give a group the keys of an edited dump, in one ordinary write",
		Long: `Give a group the keys of what dump prints, in one ordinary write. Keys that the file lacks are deleted.
The same goes for timers, unless the file has no "timers" at all. It runs no code, and turns back no message or request ID.`,
		Args: operands(1, 2),
	}
	ifVersion := cmd.Flags().Uint64("if-version", 0, "change nothing unless the group is at this `version`, which dump prints")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if !cmd.Flags().Changed("if-version") {
			return usageError(cmd, errors.New("patch needs --if-version, so that it undoes no write that you haven't seen"))
		}
		return nil
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = targetFlags(cmd).onGroup(func(cmd *cobra.Command, cluster *operate.Cluster, g call.Group, rest []string) error {
		text, err := readText(cmd, append(rest, standardStream)[0])
		if err != nil {
			return err
		}
		contents, err := archives.ParseContents(text)
		if err != nil {
			return fmt.Errorf("that is not what dump prints: %w", err)
		}
		patched, err := operate.GetOnce(cmd.Context(), cluster, func(a *client.Admin) (client.Patched, error) {
			return a.Patch(cmd.Context(), g.Function, g.Name, *ifVersion, contents)
		})
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, patched)
		}
		printf(cmd, "%s is at version %d: %d set, %d deleted\n", printable(g.String()), patched.Version, patched.Set, patched.Deleted)
		return nil
	})
	return cmd
}
