package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tagalong/internal/function"
	"tagalong/internal/tools/operate"
)

const costliestShown = 10

func printCosts(cmd *cobra.Command, costs []operate.MethodCost, all bool) error {
	if len(costs) == 0 {
		return nil
	}
	shown := costs
	if !all {
		shown = costs[:min(len(costs), costliestShown)]
	}
	rows := [][]any{{"FUNCTION", "METHOD", "RUNS", "CPU", "CPU/RUN", "FUEL/RUN", "QUEUED", "WAIT/QUEUED", "REFUSED", "RELOADS"}}
	for _, c := range shown {
		rows = append(rows, []any{c.Function, c.Method, c.Runs, timeEach(c.CPU, 1), timeEach(c.CPU, c.Runs), c.Fuel / max(c.Runs, 1),
			c.Queued, timeEach(c.Wait, c.Queued), c.Refused, c.Reloads})
	}
	printf(cmd, "\n")
	err := printTable(cmd, rows)
	if more := len(costs) - len(shown); more > 0 {
		printf(cmd, "%d more methods have run; --functions shows them.\n", more)
	}
	for _, c := range costs {
		if c.Grows() {
			printGrowth(cmd, c)
		}
	}
	return err
}

func printGrowth(cmd *cobra.Command, c operate.MethodCost) {
	printf(cmd, "%s costs more as its group grows: one run scanned %d keys. Give the scan a limit, or use Top, Rank or Nearest (top, rank or near in TypeScript).\n",
		printable(c.Function+"."+c.Method), c.MostScanned)
}

// timeEach gives a mean, to three digits.
func timeEach(total time.Duration, n uint64) time.Duration {
	mean, unit := total/time.Duration(max(n, 1)), time.Duration(1)
	for mean/unit >= 1000 {
		unit *= 10
	}
	return mean.Round(unit)
}

// followCosts prints, every few seconds, what a function's new runs have cost.
func followCosts(cmd *cobra.Command, cluster *operate.Cluster, name string) {
	const every = 2 * time.Second
	before, named := map[string]function.Cost{}, map[string]bool{}
	for ctx := cmd.Context(); ctx.Err() == nil; time.Sleep(every) {
		costs, _ := cluster.Costs(ctx) // the next look makes up for one that fails
		for _, c := range costs {
			if c.Function != name {
				continue
			}
			// A sum falls when a node is silent or has restarted.
			if was := before[c.Method]; c.Runs > was.Runs && c.Fuel >= was.Fuel && c.CPU > was.CPU && c.Queued >= was.Queued {
				printf(cmd, "%s: %s\n", printable(name+"."+c.Method), describeCost(c.Minus(was)))
			}
			if before[c.Method] = c.Cost; c.Grows() && !named[c.Method] {
				printGrowth(cmd, c)
			}
			named[c.Method] = c.Grows()
		}
	}
}

func describeCost(c function.Cost) string {
	text := fmt.Sprintf("%v of CPU and %d fuel", timeEach(c.CPU, c.Runs), c.Fuel/c.Runs)
	if c.Runs > 1 {
		text = fmt.Sprintf("%d runs, with a mean of %s", c.Runs, text)
	}
	if c.Queued > 0 {
		text += fmt.Sprintf("; %d on a worker, after a wait of %v", c.Queued, timeEach(c.Wait, c.Queued))
	}
	return text
}
