package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tagalong/internal/tools/local"
)

func init() { register(faultCommand) }

func faultCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "fault",
		GroupID: groupTest,
		Short:   "Kill, pause, stall, wipe or cut off nodes of a local cluster",
		Long:    "Inject a fault into a cluster that \"tagalong up\" runs. Each command returns once its fault is in force.",
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) > 0 {
				return usageError(cmd, fmt.Errorf("unknown fault %q", args[0]))
			}
			return usageError(cmd, errors.New("name a fault"))
		},
	}
	t := targetFlags(cmd)
	add := func(use, short string, args cobra.PositionalArgs, inject func(*local.Cluster, context.Context, ...string) error) *cobra.Command {
		sub := &cobra.Command{Use: use, Short: short, Args: args, ValidArgsFunction: t.completeNodes}
		sub.RunE = func(cmd *cobra.Command, args []string) error {
			if t.url != "" {
				return errors.New("faults need the folder of a cluster that `tagalong up` runs: give --dir, not --url")
			}
			cluster, err := local.Open(t.dir)
			if err != nil {
				return err
			}
			return inject(cluster, cmd.Context(), args...)
		}
		cmd.AddCommand(sub)
		return sub
	}
	some := operands(1, -1)
	add("kill NODE...", "End nodes with SIGKILL", some, (*local.Cluster).Kill)
	add("start NODE...", "Start killed nodes again, at the same URLs", some, (*local.Cluster).Start)
	add("pause NODE...", "Stop nodes with SIGSTOP", some, (*local.Cluster).Pause)
	add("resume NODE...", "Let paused nodes go on", some, (*local.Cluster).Resume)
	add("wipe NODE...", "Delete the data of killed nodes", some, (*local.Cluster).Wipe)
	add("heal", "Undo the last partition or cut", operands(0, 0), func(c *local.Cluster, ctx context.Context, _ ...string) error {
		return c.Heal(ctx)
	})

	var share float64
	add("stall NODE...", "Stop nodes for a few milliseconds at a time, as a busy host does", some,
		func(c *local.Cluster, ctx context.Context, nodes ...string) error {
			return c.Stall(ctx, share, nodes...)
		}).Flags().Float64Var(&share, "share", 0.1, "the `share` of their time that they lose; 0 ends it")

	var oneWay bool
	add("partition A,B,C [D,E ...]", "Cut each set off from all other nodes, in place of the last partition or cut", some,
		func(c *local.Cluster, ctx context.Context, sets ...string) error {
			var cuts []local.Cut
			for _, set := range sets {
				cuts = append(cuts, local.Cut{From: nodeSet(set), OneWay: oneWay})
			}
			return c.SetCuts(ctx, cuts...)
		}).Flags().BoolVar(&oneWay, "one-way", false, "lose only what each set sends")
	add("cut A,B,C D,E", "Cut only the links between two sets, in place of the last partition or cut", operands(2, 2),
		func(c *local.Cluster, ctx context.Context, sets ...string) error {
			return c.SetCuts(ctx, local.Cut{From: nodeSet(sets[0]), To: nodeSet(sets[1]), OneWay: oneWay})
		}).Flags().BoolVar(&oneWay, "one-way", false, "lose only what the first set sends to the second")
	return cmd
}

func nodeSet(list string) []string { return strings.Split(strings.ReplaceAll(list, " ", ""), ",") }
