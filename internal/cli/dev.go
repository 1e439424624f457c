package cli

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"tagalong/client"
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
files changes, and print what it logs and what its calls cost. State is kept across saves and across runs. If a build
fails, the last good version stays.`,
		Args: operands(0, 1),
	}
	where := addCityFlags(cmd)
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
			redeployOnSave(cmd, cluster, source)
			return nil
		})(cmd, nil)
	}
	return cmd
}

func redeployOnSave(cmd *cobra.Command, cluster *operate.Cluster, source string) {
	ctx := cmd.Context()
	var following sync.Once
	deploy := func() error {
		built, err := project.Build(ctx, source)
		if err != nil {
			return err
		}
		deployed, err := cluster.Deploy(ctx, built.Name, built.Module, "")
		if err != nil {
			return err
		}
		following.Do(func() {
			go followCosts(cmd, cluster, built.Name)
			go func() {
				err := cluster.Logs(ctx, built.Name, client.LogQuery{Follow: true}, func(line client.LogLine) { printf(cmd, "%s", formatLogLine(line)) })
				if ctx.Err() == nil {
					cmd.PrintErrln("No more log lines:", err)
				}
			}()
		})
		return printDeployment(cmd, deployed, false)
	}
	for last := ""; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		if now := fingerprint(source); now != last {
			last = now
			if err := deploy(); err != nil && ctx.Err() == nil {
				cmd.PrintErrln("Not deployed:", err)
			}
		}
	}
}

// fingerprint changes when a source file does. Looking is cheap for a function's few files, and unlike
// notifications it works with every editor's way of saving, and on shared folders.
func fingerprint(source string) string {
	var files strings.Builder
	_ = filepath.WalkDir(source+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil // it is being saved, or the build will say what is wrong
		}
		hidden := strings.HasPrefix(entry.Name(), ".") && filepath.Clean(path) != filepath.Clean(source)
		if entry.IsDir() {
			if _, err := os.Stat(filepath.Join(path, "cluster.json")); err == nil || hidden || entry.Name() == "node_modules" {
				return filepath.SkipDir
			}
		} else if info, err := os.Stat(path); err == nil && !hidden {
			fmt.Fprintln(&files, path, info.Size(), info.ModTime())
		}
		return nil
	})
	return source + files.String()
}
