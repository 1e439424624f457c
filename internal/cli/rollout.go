package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tagalong/client"
	"tagalong/internal/function"
	"tagalong/internal/tools/operate"
)

func init() { register(rolloutCommand) }

// A percentage is a share above 0, and up to 1. It needs its sign, since 1 could mean all or a hundredth.
type percentage float64

// Set implements pflag.Value.
func (p *percentage) Set(text string) error {
	number, signed := strings.CutSuffix(text, "%")
	percent, err := strconv.ParseFloat(number, 64)
	if !signed || err != nil || !(percent > 0 && percent <= 100) {
		return errors.New("a share is a percentage above 0% and up to 100%, with its sign, such as 0.5%")
	}
	*p = percentage(percent / 100)
	return nil
}

func (p percentage) String() string { return strconv.FormatFloat(100*float64(p), 'g', 6, 64) + "%" }

// Type implements pflag.Value.
func (percentage) Type() string { return "percent" }

func stageOf(d client.Deployment) string {
	if d.Stage == nil {
		return ""
	}
	return fmt.Sprintf("; new code is staged for %v", percentage(d.Stage.Share))
}

func rolloutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "rollout", GroupID: groupDevelop, Args: operands(0, 0),
		Short:   "Compare staged code with the stable code, and widen or withdraw it",
		Example: "  tagalong deploy backend --share 1%\n  tagalong rollout\n  tagalong rollout set 10%\n  tagalong rollout set 100%    # or: tagalong rollout withdraw",
	}
	player, asJSON := cmd.Flags().String("player", "", "also say which code the groups of the player with this `ID` run"), jsonFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("player", "json")
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, _ []string) error {
		r, err := cluster.Rollout(cmd.Context())
		if err != nil {
			return err
		}
		if len(r.Silent) > 0 {
			cmd.PrintErrf("Warning: %s did not answer, so the runs there are missing\n", printable(strings.Join(r.Silent, ", ")))
		}
		if len(r.Restarted) > 0 {
			cmd.PrintErrf("Warning: %s started since the stage began, so any earlier runs there are missing\n", printable(strings.Join(r.Restarted, ", ")))
		}
		if *asJSON {
			return printJSON(cmd, r)
		}
		return printRollout(cmd, r, *player)
	})
	cmd.AddCommand(
		shareCommand("set SHARE [FUNCTION]", "Give the staged code to another share of the players; 100% finishes the release", 1),
		shareCommand("withdraw [FUNCTION]", "Give all players the stable code again", 0))
	return cmd
}

func printRollout(cmd *cobra.Command, r operate.Rollout, player string) error {
	if len(r.Functions) == 0 {
		printf(cmd, "Nothing is staged.\n")
		return nil
	}
	for _, d := range r.Functions {
		printf(cmd, "%s is at version %d%s", printable(d.Name), d.Version, stageOf(d))
		if player != "" {
			printf(cmd, ", %s %s", map[bool]string{true: "with", false: "without"}[d.Stage.Includes(player)], printable(player))
		}
		printf(cmd, "\n")
	}
	rows := [][]any{{"METHOD", "STABLE: RUNS", "CRASHED", "REFUSED", "STAGED: RUNS", "CRASHED", "REFUSED"}}
	for _, m := range r.Methods {
		rows = append(rows, slices.Concat([]any{m.Function + "." + m.Method}, outcomeCells(m.Stable), outcomeCells(m.Staged)))
	}
	printf(cmd, "\n")
	return printTable(cmd, rows)
}

func outcomeCells(o function.Outcomes) []any {
	share := func(n uint64) string {
		if n == 0 {
			return "0"
		}
		return fmt.Sprintf("%d (%.3g%%)", n, 100*float64(n)/float64(o.Runs))
	}
	return []any{o.Runs, share(o.Crashes), share(o.Refusals)}
}

// shareCommand takes a share as its first operand, or none for zero.
func shareCommand(use, short string, shares int) *cobra.Command {
	cmd := &cobra.Command{
		Use: use, Short: short, Args: operands(shares, shares+1),
		Long: short + ".\n\nIt changes all the functions that were staged together. If several modules are staged, name a function of one.",
	}
	asJSON := jsonFlag(cmd)
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error {
		var share percentage
		if shares > 0 {
			if err := share.Set(args[0]); err != nil {
				return usageError(cmd, err)
			}
		}
		staged, err := cluster.Staged(cmd.Context())
		if err != nil {
			return err
		}
		if named := args[shares:]; len(named) > 0 {
			if staged = slices.DeleteFunc(staged, func(d client.Deployment) bool { return d.Name != named[0] }); len(staged) == 0 {
				return fmt.Errorf("%q has no staged code", named[0])
			}
		} else if len(staged) == 0 {
			return errors.New("nothing is staged: begin with `tagalong deploy DIR --share 1%`")
		}
		first := staged[0]
		if i := slices.IndexFunc(staged, func(d client.Deployment) bool { return d.Stage.Code.Module != first.Stage.Code.Module }); i >= 0 {
			return fmt.Errorf("%q and %q are staged from different modules: name a function", first.Name, staged[i].Name)
		}
		deployed, err := operate.GetOnce(cmd.Context(), cluster, func(a *client.Admin) ([]client.Deployment, error) {
			return a.SetShare(cmd.Context(), first.Name, float64(share), first.Version+1)
		})
		return cmp.Or(err, printRelease(cmd, deployed, *asJSON))
	})
	return cmd
}
