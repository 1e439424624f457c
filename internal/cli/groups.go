package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tagalong/client"
	"tagalong/internal/call"
	"tagalong/internal/function"
	"tagalong/internal/tools/operate"
)

func init() {
	register(inspectCommand, moveCommand, createCommand, mintCommand, deleteCommand, listCommand)
}

func inspectCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "inspect FUNCTION/GROUP", GroupID: groupOperate, Short: "Show where a group is, and why", Args: operands(1, 1)}
	asJSON := jsonFlag(cmd)
	cmd.RunE = targetFlags(cmd).onGroup(func(cmd *cobra.Command, cluster *operate.Cluster, g call.Group, _ []string) error {
		return showGroup(cmd, cluster, g, *asJSON)
	})
	return cmd
}

func showGroup(cmd *cobra.Command, cluster *operate.Cluster, g call.Group, asJSON bool) error {
	ctx := cmd.Context()
	info, err := operate.Get(ctx, cluster, func(a *client.Admin) (client.GroupInfo, error) { return a.Inspect(ctx, g.Function, g.Name) })
	if err != nil {
		return err
	}
	if asJSON {
		return printJSON(cmd, info)
	}
	rows := [][]any{
		{"consistency", info.Consistency}, {"owner", info.Owner}, {"replicas", strings.Join(info.Replicas, " ")},
		{"backstop", cmp.Or(info.Backstop, "none")}, {"copies", cmp.Or(strings.Join(info.Copies, " "), "none")}, {"bytes", info.Bytes},
		{"epoch", info.Epoch}, {"version", info.Version}, {"moves", info.Moves},
	}
	for _, m := range info.RecentMoves {
		rows = append(rows, []any{"", m.At.Local().Format(time.DateTime) + "  " + m.From + " to " + m.To + ": " + m.Reason})
	}
	if w := info.Waiting; w != nil {
		rows = append(rows, []any{"waiting", fmt.Sprintf("%d messages, the oldest for %d ms, to %s", w.Messages, w.OldestMs, w.To)})
	}
	return printTable(cmd, rows)
}

func moveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "move FUNCTION/GROUP NODE", GroupID: groupOperate, Short: "Make a node a group's owner now", Args: operands(2, 2)}
	asJSON := jsonFlag(cmd)
	cmd.RunE = targetFlags(cmd).onGroup(func(cmd *cobra.Command, cluster *operate.Cluster, g call.Group, rest []string) error {
		if err := cluster.Move(cmd.Context(), g, rest[0]); err != nil {
			return err
		}
		return showGroup(cmd, cluster, g, *asJSON)
	})
	return cmd
}

func createCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "create FUNCTION/GROUP strict|bounded|causal", GroupID: groupOperate, Short: "Create a group at a level of your choice", Args: operands(2, 2)}
	cmd.RunE = targetFlags(cmd).onGroup(func(cmd *cobra.Command, cluster *operate.Cluster, g call.Group, rest []string) error {
		var level call.Level
		if err := level.UnmarshalText([]byte(rest[0])); err != nil {
			return err
		}
		return cluster.Change(cmd.Context(), func(a *client.Admin) error { return a.Create(cmd.Context(), g.Function, g.Name, level) })
	})
	return cmd
}

func deleteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "delete FUNCTION/GROUP", GroupID: groupOperate, Short: "Delete a group for good; its name can't be used again", Args: operands(1, 1)}
	cmd.RunE = targetFlags(cmd).onGroup(func(cmd *cobra.Command, cluster *operate.Cluster, g call.Group, _ []string) error {
		return cluster.Change(cmd.Context(), func(a *client.Admin) error { return a.Delete(cmd.Context(), g.Function, g.Name) })
	})
	return cmd
}

func listCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list [FUNCTION]", GroupID: groupOperate, Short: "List the functions, or one function's groups", Args: operands(0, 1)}
	asJSON := jsonFlag(cmd)
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error {
		if len(args) == 0 {
			return listFunctions(cmd, cluster, *asJSON)
		}
		names := []string{}
		err := cluster.Groups(cmd.Context(), args[0], func(name string) error {
			if *asJSON {
				names = append(names, name)
			} else {
				printf(cmd, "%s/%s\n", args[0], printable(name))
			}
			return nil
		})
		if err != nil || !*asJSON {
			return err
		}
		return printJSON(cmd, map[string]any{"groups": names})
	})
	return cmd
}

func listFunctions(cmd *cobra.Command, cluster *operate.Cluster, asJSON bool) error {
	all, err := cluster.Functions(cmd.Context())
	if err != nil {
		return err
	}
	if asJSON {
		return printJSON(cmd, map[string]any{"functions": all})
	}
	rows := [][]any{{"FUNCTION", "VERSION", "LEVEL", "METHODS"}}
	for _, d := range operate.Latest(all) {
		rows = append(rows, []any{d.Name, d.Version, d.Manifest.Level, methodNames(d) + stageOf(d)})
	}
	return printTable(cmd, rows)
}

func methodNames(d client.Deployment) string {
	return printable(strings.Join(slices.DeleteFunc(slices.Sorted(maps.Keys(d.Manifest.Methods)), function.IsMigration), ", "))
}
