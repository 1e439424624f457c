package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"tagalong/internal/tools/operate"
)

func init() { register(drainCommand, removeCommand) }

func drainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "drain NODE",
		GroupID: groupOperate,
		Short:   "Move every replica off a node, while calls go on",
		Long:    "Move every replica off a node, and wait until none is left. The node takes no new ones until --undo, and is still an entry.",
		Args:    operands(1, 1),
	}
	t := targetFlags(cmd)
	undo := cmd.Flags().Bool("undo", false, "let a drained or removed node hold replicas again")
	cmd.ValidArgsFunction = t.completeNodes
	cmd.RunE = t.run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error {
		if *undo {
			return cluster.Reinstate(cmd.Context(), args[0])
		}
		return drain(cmd, cluster.Drain, args[0], "holds no replica")
	})
	return cmd
}

func drain(cmd *cobra.Command, how func(context.Context, string, func(int64)) error, node, outcome string) error {
	sometimes := rate.Sometimes{Interval: 2 * time.Second}
	err := how(cmd.Context(), node, func(voters int64) {
		sometimes.Do(func() {
			if voters > 0 {
				cmd.PrintErrf("%s still holds %d replicas\n", node, voters)
			} else {
				cmd.PrintErrf("waiting until nothing counts on %s; `tagalong status` says what does\n", node)
			}
		})
	})
	if err == nil {
		printf(cmd, "%s %s.\n", node, outcome)
	}
	return err
}

func removeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "remove NODE",
		GroupID: groupOperate,
		Short:   "Drain a node, and take it out of the cluster",
		Long: `Drain a node, and take it out of the cluster. It can then be switched off.

With --dead the node's disk is given up as lost, and its groups are repaired from their other replicas.
That is refused if any node still hears it, or if some groups would be left without a majority for good. It also is while it holds a replica of a lost group: recover those first.
A removed name stays removed, even on a new machine, until "tagalong drain --undo".`,
		Args: operands(1, 1),
	}
	t := targetFlags(cmd)
	dead := cmd.Flags().Bool("dead", false, "the node is gone for good, and can't be drained")
	loseGroups := cmd.Flags().Bool("lose-groups", false, "with --dead: give up the groups that can't do without its disk")
	cmd.ValidArgsFunction = t.completeNodes
	cmd.RunE = t.run(func(cmd *cobra.Command, cluster *operate.Cluster, args []string) error {
		if *dead {
			return removeDead(cmd, cluster, args[0], *loseGroups)
		} else if *loseGroups {
			return errors.New("--lose-groups needs --dead: a node that is drained loses nothing")
		}
		return drain(cmd, cluster.Remove, args[0], "holds no replica, and is removed")
	})
	return cmd
}

// removeDead can't insist on a spare regional, as a drain does: the groups that await the dead one need it removed.
func removeDead(cmd *cobra.Command, cluster *operate.Cluster, node string, loseGroups bool) error {
	if err := cluster.RemoveDead(cmd.Context(), node, loseGroups); err != nil {
		return err
	}
	if err := cluster.CheckBirths(cmd.Context()); err != nil {
		cmd.PrintErrf("Warning: %s is removed, but %v\n", printable(node), err)
	}
	return nil
}
