package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"tagalong/internal/tools/operate"
)

func init() { register(upgradeCommand) }

func upgradeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "upgrade", GroupID: groupOperate, Short: "Show how far an upgrade has come, or finish it", Args: operands(0, 0)}
	asJSON := jsonFlag(cmd)
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, _ []string) error {
		health, err := cluster.Health(cmd.Context(), nil)
		if err != nil {
			return err
		}
		return printUpgrade(cmd, operate.UpgradeOf(health.ClusterStatus), *asJSON)
	})
	cmd.AddCommand(finishUpgradeCommand())
	return cmd
}

func finishUpgradeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "finish", Short: "Raise the cluster's version, after which no node can go back to the old release", Args: operands(0, 0)}
	barSilent, asJSON := cmd.Flags().Bool("bar-silent", false, "go on without the nodes that don't answer: each stays out until it is upgraded"), jsonFlag(cmd)
	cmd.RunE = targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, _ []string) error {
		u, err := cluster.FinishUpgrade(cmd.Context(), *barSilent)
		if err != nil {
			return err
		}
		u.Version, u.Barred, u.Silent = u.Next, append(u.Barred, u.Silent...), []string{}
		return printUpgrade(cmd, u, *asJSON)
	})
	return cmd
}

func printUpgrade(cmd *cobra.Command, u operate.Upgrade, asJSON bool) error {
	if asJSON {
		return printJSON(cmd, u)
	}
	if printf(cmd, "The cluster works at version %d.\n", u.Version); u.Next > u.Version {
		printf(cmd, "An upgrade to version %d is under way. `tagalong upgrade finish` ends it.\n", u.Next)
	}
	list := func(what string, nodes []string) {
		if len(nodes) > 0 {
			printf(cmd, "%s: %s\n", what, strings.Join(nodes, ", "))
		}
	}
	list("Yet to be upgraded", u.Behind)
	list("Silent, and yet to be upgraded", u.Silent)
	list("Barred until they are upgraded", u.Barred)
	return nil
}
