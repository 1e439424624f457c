package cli

import (
	"encoding/json"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tagalong/internal/tools/bench"
)

func init() { register(benchCommand) }

func benchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "bench [CASE...]",
		GroupID: groupTest,
		Short:   "Time real clusters on this machine, checking every answer",
		Long: `Start clusters with no injected delay, time the named cases on them, and print a line for each.
A CASE is a name from --list, the first parts of one, or "all". The default is "counter".
A wrong answer ends the run with an error.`,
		Example: `  tagalong bench
  tagalong bench counter/hot/socket --duration 3m
  tagalong bench all --json`,
		ValidArgs: append(bench.Cases(), "all"),
	}
	var o bench.Options
	flags, asJSON := cmd.Flags(), jsonFlag(cmd)
	list := flags.Bool("list", false, "name the cases and stop")
	flags.DurationVar(&o.Duration, "duration", 5*time.Second, "the length of each timed load")
	flags.IntVar(&o.Callers, "callers", 1024, "the `number` of calls in flight at most")
	flags.IntVar(&o.Groups, "groups", 50_000, "the `number` of counters; the other suites scale with it")
	flags.IntVar(&o.Cores, "cores", 4, "the `number` of cores that all nodes share, on Linux; the load runs on the others")
	flags.StringVar(&o.Dir, "in", "", "the `folder` for the clusters' temporary data, which must be on a real disk (default: the system's)")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if *list {
			printf(cmd, "%s\n", strings.Join(bench.Cases(), "\n"))
			return nil
		}
		if o.Cases = args; len(args) == 0 {
			o.Cases = []string{"counter"}
		}
		if o.Executable, err = os.Executable(); err != nil {
			return err
		}
		o.Report = func(r bench.Result) {
			if *asJSON {
				_ = json.NewEncoder(cmd.OutOrStdout()).Encode(r) // as in printf
			} else {
				printf(cmd, "%s\n", r)
			}
		}
		return bench.Run(cmd.Context(), o)
	}
	return cmd
}
