package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tagalong/client"
	"tagalong/internal/service"
	"tagalong/internal/tools/operate"
)

func init() { register(recoverCommand) }

func recoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "recover FUNCTION/GROUP... | --all",
		GroupID: groupOperate,
		Short:   "Bring groups that have lost their majority back from their best replicas",
		Long: `Bring groups that have lost their majority back from their best replicas, and say what each may be missing.

First give up the nodes that are gone for good, with "tagalong remove --dead --lose-groups".
They may only be cut off, so this waits for up to six minutes, until they must have stopped serving.
A group that still has a majority is left alone, so it is safe to run this again.`,
		Args: operands(0, -1),
	}
	var wanted client.Recovery
	cmd.Flags().BoolVar(&wanted.All, "all", false, "every group most of whose disks are retired")
	cmd.Flags().BoolVar(&wanted.Force, "force", false, "also from a damaged replica, with no keys if none is left, or beside a regional that is silent or was just given up")
	cmd.Flags().BoolVar(&wanted.DryRun, "dry-run", false, "only say what would happen")
	asJSON := jsonFlag(cmd)
	run := targetFlags(cmd).run(func(cmd *cobra.Command, cluster *operate.Cluster, _ []string) error {
		return recoverGroups(cmd, cluster, wanted, *asJSON)
	})
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if wanted.All == (len(args) > 0) {
			return usageError(cmd, errors.New("name some groups, or give --all"))
		}
		for _, arg := range args {
			g, _ := parseGroup(arg)
			if g.Function == "" || g.Name == "" {
				return usageError(cmd, fmt.Errorf("%q is not FUNCTION/GROUP, as in inventory/alice", arg))
			}
			wanted.Groups = append(wanted.Groups, g)
		}
		return run(cmd, args)
	}
	return cmd
}

func recoverGroups(cmd *cobra.Command, cluster *operate.Cluster, wanted client.Recovery, asJSON bool) error {
	verbs := map[service.RecoveryOutcome]string{
		service.WasRecovered: "is recovered", service.NotLost: "is not lost", service.NotRecovered: "is not recovered", service.Unfinished: "is not recovered yet",
	}
	if wanted.DryRun {
		verbs[service.WasRecovered], verbs[service.NotRecovered] = "would be recovered", "would not be recovered"
	}
	all, left := []client.Recovered{}, 0
	err := cluster.Recover(cmd.Context(), wanted, func(r client.Recovered) {
		if all = append(all, r); r.Outcome == service.NotRecovered || r.Outcome == service.Unfinished {
			left++
		}
		if !asJSON {
			printf(cmd, "%s %s: %s.\n", printable(r.String()), verbs[r.Outcome], printable(r.Detail))
		}
	}, func(groups int, wait time.Duration) {
		cmd.PrintErrf("%d groups wait for %v, until the nodes that were given up must have stopped serving them.\n", groups, wait.Round(time.Second))
	})
	if asJSON {
		err = errors.Join(err, printJSON(cmd, client.Recoveries{Groups: all}))
	} else if err == nil && len(all) == 0 {
		printf(cmd, "No group is lost.\n")
	}
	if err == nil && left > 0 {
		return fmt.Errorf("%d of %d groups are not recovered", left, len(all))
	}
	return err
}
