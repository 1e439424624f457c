package cli

import (
	"cmp"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tagalong/client"
	"tagalong/internal/tools/local"
	"tagalong/internal/tools/operate"
	"tagalong/internal/tools/project"
)

func init() { register(devCommand) }

func devCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "dev [DIR]",
		GroupID: groupDevelop,
		Short:   "Run a local cluster, and redeploy a function each time it is saved",
		Long: `Run a local cluster as "up" does, deploy the function in DIR (by default the current folder) each time one of its
files or imports changes, and print what it logs and what its calls cost. State is kept across saves and across runs. If a build
fails, the last good version stays. A module of several functions is shipped as "deploy" does it.`,
		Args: operands(0, 1),
	}
	where, all := addCityFlags(cmd), allFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		source := cmp.Or(strings.Join(args, ""), ".")
		if _, err := os.Stat(source); err != nil {
			return err
		}
		opts, err := where.options()
		if err != nil {
			return err
		}
		supervisor, err := startCluster(cmd, opts)
		if err != nil {
			return unlessInterrupted(cmd, err)
		}
		defer supervisor.Close()
		return (&target{dir: opts.Dir}).run(func(cmd *cobra.Command, cluster *operate.Cluster, _ []string) error {
			redeployOnSave(cmd, shipper{cluster: cluster, cache: local.CacheDir(opts.Dir), all: *all, share: 1}, source)
			return nil
		})(cmd, nil)
	}
	return cmd
}

func redeployOnSave(cmd *cobra.Command, ships shipper, source string) {
	ctx, followed := cmd.Context(), map[string]bool{}
	ships.report = func(d client.Deployment) error {
		if !followed[d.Name] {
			followed[d.Name] = true
			go followCosts(cmd, ships.cluster, d.Name)
			go followLogs(cmd, ships.cluster, d.Name)
		}
		warnOfUnshipped(cmd, d)
		return printDeployment(cmd, d, false)
	}
	deploy := func() error {
		built, err := project.Build(ctx, source)
		if err != nil {
			return err
		}
		return ships.ship(ctx, built)
	}
	var imports []string
	for last := ""; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		if project.Fingerprint(source, imports) != last {
			imports = project.Imports(ctx, source)
			last = project.Fingerprint(source, imports)
			if err := deploy(); err != nil && ctx.Err() == nil {
				cmd.PrintErrln("Not deployed:", err)
			}
		}
	}
}

func followLogs(cmd *cobra.Command, cluster *operate.Cluster, name string) {
	err := cluster.Logs(cmd.Context(), name, client.LogQuery{Follow: true}, func(line client.LogLine) { printf(cmd, "%s", formatLogLine(line)) })
	if cmd.Context().Err() == nil {
		cmd.PrintErrln("No more log lines:", err)
	}
}
