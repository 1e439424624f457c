package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"tagalong/internal/version"
)

func init() { register(versionCommand) }

func versionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "version", Short: "Print this binary's version and commit, and the cluster versions at which it can work", Args: operands(0, 0)}
	asJSON := jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		platform, supported := runtime.GOOS+"/"+runtime.GOARCH, version.Supported()
		if *asJSON {
			return printJSON(cmd, map[string]any{
				"version": version.String(), "commit": version.Commit(), "go": runtime.Version(), "platform": platform,
				"cluster_versions": supported, "wire": supported.Latest, "disk": supported.Latest,
			})
		}
		printf(cmd, "tagalong %s (commit %s, %s, %s, cluster version %v)\n", version.String(), version.Commit(), runtime.Version(), platform, supported)
		return nil
	}
	return cmd
}
