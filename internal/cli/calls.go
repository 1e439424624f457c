package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tagalong/client"
	"tagalong/internal/api/schema"
	"tagalong/internal/call"
	"tagalong/internal/tools/operate"
)

func init() { register(callsCommand) }

func callsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "calls [FUNCTION[/GROUP]]", GroupID: groupOperate, Args: operands(0, 1),
		Short:   "List recent calls that were late, refused or failed, and why",
		Example: "  tagalong calls --player ann\n  tagalong calls inventory --outcome crashed",
	}
	var q client.CallQuery
	cmd.Flags().StringVar(&q.Player, "player", "", "only the calls of the player with this `ID`, and those to her groups")
	cmd.Flags().StringVar((*string)(&q.Outcome), "outcome", "", "only those of one `kind`: late, refused (by the function), crashed or failed")
	cmd.Flags().IntVar(&q.Limit, "limit", schema.UsualCallLimit, "list this `many` at most")
	aboveZero(cmd, "limit")
	asJSON := jsonFlag(cmd)
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error {
		if cmd.Flags().Changed("player") && q.Player == "" {
			return usageError(cmd, errors.New("--player is empty"))
		}
		if len(args) == 1 {
			q.Group, _ = parseGroup(args[0])
		}
		found, err := operate.Get(cmd.Context(), cluster, func(a *client.Admin) (client.LoggedCalls, error) { return a.Calls(cmd.Context(), q) })
		if err != nil {
			return err
		}
		if len(found.Silent) > 0 {
			cmd.PrintErrf("Warning: %s did not answer, so any calls that entered there are missing\n", printable(strings.Join(found.Silent, ", ")))
		}
		if *asJSON {
			return printJSON(cmd, found)
		}
		if len(found.Calls) == 0 {
			printf(cmd, "No such call has been late or has failed lately.\n")
			return nil
		}
		rows := [][]any{{"TIME", "CALLER", "GROUP", "METHOD", "REQUEST", "ROUTE", "MS", "OUTCOME", "WHY"}}
		for _, c := range slices.Backward(found.Calls) {
			rows = append(rows, []any{c.Time.Local().Format("Jan 02 15:04:05.000"), c.Caller, c.Group, methodOf(c), c.RequestID, routeOf(c), fmt.Sprintf("%.1f", c.Ms), c.Outcome, explain(c)})
		}
		return printTable(cmd, rows)
	})
	return cmd
}

func methodOf(c client.LoggedCall) string {
	if c.Version == 0 {
		return c.Method
	}
	return fmt.Sprintf("%s v%d", c.Method, c.Version)
}

func routeOf(c client.LoggedCall) string {
	if c.Node == "" || c.Node == c.Entry {
		return c.Entry
	}
	return c.Entry + ">" + c.Node
}

// explain gives a call's error, what its path met, and for a late one where its time went.
func explain(c client.LoggedCall) string {
	var why []string
	switch c.Outcome {
	case schema.Late:
		for _, part := range call.TimingParts {
			if ms := c.PartsMs[part]; ms >= 0.05 {
				why = append(why, fmt.Sprintf("%s %.1f", part, ms))
			}
		}
	case schema.Failed:
		why = append(why, fmt.Sprintf("%s: %s", c.Code, c.Cause))
	case schema.Refused, schema.Crashed:
		why = append(why, c.Cause)
	}
	if c.Repeats > 0 {
		why = append(why, fmt.Sprintf("and %d more of this caller's", c.Repeats))
	}
	return strings.Join(append(why, c.Path...), ", ")
}
