package cli

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tagalong/internal/tools/check"
)

func init() { register(checkCommand) }

func checkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "check HISTORY...",
		GroupID: groupTest,
		Short:   "Check a recorded history against the five promises",
		Long: "Check a recorded history against the five promises. Several files are one history, recorded on several machines.\n\n" +
			"It exits 1 on a violation, if a group could not be checked in time, or if too few requests were answered.",
		Example: `  tagalong replay chaos --history chaos.jsonl.zst
  tagalong check chaos.jsonl.zst`,
		Args: operands(1, -1),
	}
	asJSON := jsonFlag(cmd)
	share := cmd.Flags().Float64("min-answered", check.DefaultMinAnswered, "the `share` of each level's requests that must have been answered")
	timeout := cmd.Flags().Duration("group-timeout", check.DefaultGroupTimeout, "how long one group's check may take")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		if !(*share >= 0 && *share <= 1) || *timeout <= 0 {
			return usageError(cmd, errors.New("--min-answered must be from 0 to 1, and --group-timeout above 0"))
		}
		report, err := check.Files(cmd.Context(), paths, check.Options{MinAnswered: cmp.Or(*share, -1), GroupTimeout: *timeout})
		if err != nil {
			return err
		}
		if *asJSON {
			err = printJSON(cmd, report)
		} else {
			_, err = fmt.Fprint(cmd.OutOrStdout(), report)
		}
		if err == nil && !report.Passed() {
			err = errors.New("the history did not pass")
		}
		return err
	}
	return cmd
}
