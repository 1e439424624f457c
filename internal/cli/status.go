package cli

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tagalong/client"
	"tagalong/internal/member"
	"tagalong/internal/tools/local"
	"tagalong/internal/tools/operate"
)

func init() { register(statusCommand, consoleCommand) }

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "status",
		GroupID: groupOperate,
		Short:   "Show the nodes, the costliest methods, what is wrong, and what to do about it",
		Example: "  tagalong status\n  tagalong status --wait 10m --can-lose e07 e08    # before a restart, an upgrade or a new disk",
	}
	t, asJSON := targetFlags(cmd), jsonFlag(cmd)
	wait := cmd.Flags().Duration("wait", 0, "wait this long for nothing to be wrong, and exit 1 if something still is")
	canLose := cmd.Flags().StringSlice("can-lose", nil, "only ask whether every group keeps a majority without these `NODES` or domains, and exit 1 if not")
	restarted := cmd.Flags().String("restarted", "", "the `DOMAIN` that has just restarted: bear with a few edges that are out in others")
	wereOut := cmd.Flags().StringSlice("was-out", nil, "with --restarted, or --can-lose amid an upgrade: the `EDGES` that were out before, and so are not awaited")
	everyMethod := cmd.Flags().Bool("functions", false, "show what every method has cost, not only the ten with the most CPU")
	cmd.MarkFlagsMutuallyExclusive("can-lose", "restarted")
	cmd.MarkFlagsMutuallyExclusive("can-lose", "functions")
	cmd.Args = func(cmd *cobra.Command, args []string) error {
		if len(*canLose) > 0 {
			return nil
		} else if cmd.Flags().Changed("can-lose") {
			return usageError(cmd, errors.New("--can-lose needs a node or a domain"))
		}
		return operands(0, 0)(cmd, args)
	}
	cmd.RunE = t.run(func(cmd *cobra.Command, cluster *operate.Cluster, moreNodes []string) error {
		if len(*wereOut) > 0 && *restarted == "" && len(*canLose) == 0 {
			return usageError(cmd, errors.New("--was-out needs --restarted or --can-lose"))
		}
		if len(*canLose) > 0 {
			return askSpare(cmd, cluster, append(*canLose, moreNodes...), *wereOut, *wait, *asJSON)
		}
		var health operate.Health
		var err error
		if *restarted == "" {
			health, err = cluster.AwaitHealth(cmd.Context(), t.remedy(), *wait)
		} else {
			health, err = cluster.AwaitRestart(cmd.Context(), t.remedy(), *restarted, *wait, *wereOut...)
		}
		if err != nil {
			return err
		}
		cluster.NoteStopped(cmd.Context(), &health)
		var costs []operate.MethodCost
		if *everyMethod || !*asJSON {
			if costs, err = cluster.Costs(cmd.Context()); err != nil && *everyMethod {
				return err
			}
		}
		if *asJSON {
			err = printJSON(cmd, struct {
				operate.Health
				Methods []operate.MethodCost `json:"methods,omitzero"`
			}{health, costs})
		} else {
			err = printHealth(cmd, health, costs, *everyMethod)
		}
		if err == nil && *wait > 0 && !health.Healthy {
			return errors.New("the cluster is not healthy")
		}
		return err
	})
	return cmd
}

func askSpare(cmd *cobra.Command, cluster *operate.Cluster, names, wereOut []string, wait time.Duration, asJSON bool) error {
	spare, err := cluster.AwaitSpare(cmd.Context(), names, wait, wereOut...)
	nodes := printable(strings.Join(spare.Nodes, ", "))
	switch {
	case err != nil:
		return err
	case asJSON:
		err = printJSON(cmd, spare)
	case !spare.CanLose:
		printProblems(cmd, spare.Problems)
	case spare.Counted:
		printf(cmd, "Every group keeps a majority without %s. Other nodes out: %d.\n", nodes, len(spare.Out))
	default:
		printf(cmd, "No other regional is out, and few edges are, so %s may restart.\nGroups were not counted, since some regionals run an earlier release. "+
			"One that also needs an edge that is out will wait; replace no disk by this answer.\n", nodes)
	}
	if err == nil && !spare.CanLose {
		return fmt.Errorf("the cluster can't do without %s just now", nodes)
	}
	return err
}

func consoleCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "console", GroupID: groupOperate, Short: "Print the console's address, with the token in it", Args: operands(0, 0)}
	t := targetFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		urls, token, err := t.entries()
		if err == nil {
			printf(cmd, "%s/console/#token=%s\n", strings.TrimSuffix(urls[0], "/"), token)
		}
		return err
	}
	return cmd
}

// remedy knows why a local cluster's node is silent.
func (t *target) remedy() operate.Remedy {
	cluster := t.local()
	if cluster == nil {
		return nil
	}
	return func(name string) (what, command string) {
		switch node, _ := cluster.Node(name); node.State {
		case local.Paused:
			return "paused", "tagalong fault resume"
		case local.Killed:
			return "killed", "tagalong fault start"
		case local.Crashed:
			return "crashed", "read the log in " + t.dir + "/_logs, then: tagalong fault start"
		case local.Running:
			return "running, but out of reach", "if a partition is in force: tagalong fault heal; otherwise see /healthz, which says if it is barred, and the log of"
		}
		return "", ""
	}
}

func printHealth(cmd *cobra.Command, h operate.Health, costs []operate.MethodCost, everyMethod bool) error {
	rows := [][]any{{"NODE", "KIND", "METRO", "DOMAIN", "STATE", "OWNS", "REPLICAS", "COPIES", "MEMORY", "URL"}}
	var owned int64
	var removed []string
	for _, n := range h.Nodes {
		if n.Standing == member.Removed {
			removed = append(removed, n.Name)
			continue
		}
		row := []any{n.Name, n.Kind, n.Metro, n.Domain, nodeState(n), "-", "-", "-", "-", n.URL}
		if s := n.Status; s != nil {
			copy(row[5:], []any{s.Owned, s.Voters, s.Copies, fmt.Sprintf("%d/%d MiB", n.Process.RSSBytes>>20, n.MemoryMiB)})
			owned += s.Owned
		}
		rows = append(rows, row)
	}
	if err := errors.Join(printTable(cmd, rows), printCosts(cmd, costs, everyMethod)); err != nil {
		return err
	}
	stopped := ""
	if h.Stopped > 0 {
		stopped = fmt.Sprintf(", and at least %d with no majority", h.Stopped)
	}
	printf(cmd, "\n%d nodes own %d groups, the platform's own included; %d under strength%s.\n", len(h.Nodes)-len(removed), owned, h.UnderStrength, stopped)
	if len(removed) > 0 {
		printf(cmd, "Removed: %s.\n", printable(strings.Join(removed, ", ")))
	}
	if len(h.Problems) == 0 {
		printf(cmd, "Nothing is wrong.\n")
	}
	printProblems(cmd, h.Problems)
	return nil
}

func printProblems(cmd *cobra.Command, problems []operate.Problem) {
	for _, p := range problems {
		subject := ""
		if len(p.Nodes) > 0 {
			subject = strings.Join(p.Nodes, ", ") + ": "
		}
		printf(cmd, "\n! %s\n  %s\n", printable(subject+p.What), printable(p.Remedy))
	}
}

func nodeState(n client.NodeStatus) string {
	switch {
	case n.Status == nil:
		return "silent"
	case n.Status.Isolated:
		return "cut off"
	case !n.Status.Ready:
		return "starting"
	case n.Standing == member.Draining:
		return "draining"
	}
	return "up"
}
